#!/usr/bin/env node
// A clause is moved to the top of its list as a suggestion. Once that is accepted it has no number, and its reference reads §?.
// Right result: the same as if it had been moved in Editing.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { begin, CLAUSES, contract, linesOn, REFERENCE, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page } = it, lease = await contract(it, CLAUSES, REFERENCE);
  await begin(page, FAULT ? "Suggesting" : "Editing", "ArrowDown ArrowDown Alt+ArrowUp");
  if (FAULT) {
    await until(async () => (await lease.suggestions()).length === 2, "the move is saved");
    lease.acceptAll();
  }
  await until(() => lease.text().startsWith("Lease\nA deposit is held.\nRent is due.\nNotice"), "the clause has moved");
  await lease.show();
  const lines = (await linesOn(page)).slice(1).join(" ");
  return lines === "1. A deposit is held. 2. Rent is due. 3. Notice is written. 4. The guarantor answers for clause 1." ? [] : [`the clauses read: ${lines}`];
}));
