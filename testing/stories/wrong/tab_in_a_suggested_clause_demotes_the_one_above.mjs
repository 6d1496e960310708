#!/usr/bin/env node
// Ann suggests a sub-clause, by Enter and Tab. It is the clause above that is indented.
// Right result: the same as in Editing.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { begin, CLAUSES, contract, linesOn, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page } = it, lease = await contract(it, CLAUSES.slice(0, 4));
  await begin(page, FAULT ? "Suggesting" : "Editing", "ArrowDown ArrowDown End Enter Tab");
  await page.keyboard.insertText("It earns interest.");
  if (FAULT) {
    await until(async () => (await lease.suggestions()).some(({ insert }) => insert.includes("interest")), "it is saved");
    lease.acceptAll();
  }
  await until(() => lease.text().includes("interest"), "it is in the text");
  await lease.show();
  const lines = (await linesOn(page)).slice(1).join(" ");
  return lines === "1. Rent is due. 2. A deposit is held. (a) It earns interest. 3. Notice is written." ? [] : [`the clauses read: ${lines}`];
}));
