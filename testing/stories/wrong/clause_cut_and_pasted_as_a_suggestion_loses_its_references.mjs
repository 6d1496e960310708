#!/usr/bin/env node
// A clause is moved by cut and paste in Suggesting. Once that is accepted, a reference to it reads §?.
// Right result: the reference has the clause's new number, as in Editing.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { begin, CLAUSES, contract, linesOn, REFERENCE, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page } = it, lease = await contract(it, CLAUSES, REFERENCE);
  await begin(page, FAULT ? "Suggesting" : "Editing", "ArrowDown ArrowDown Shift+ArrowDown Control+x ArrowDown Control+v");
  if (FAULT) {
    await until(async () => (await lease.suggestions()).length === 2, "the move is saved");
    lease.acceptAll();
  }
  await until(() => lease.text().includes("due.\nNotice is written.\nA deposit"), "the clause has moved");
  await lease.show();
  const line = (await linesOn(page)).at(-1);
  return line.endsWith("clause 3.") ? [] : [`the reference reads: ${line}`];
}));
