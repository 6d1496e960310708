#!/usr/bin/env node
// A suggestion in a moved clause goes out in a Word file, and is accepted here. The unchanged file brings it in again.
// Right result: nothing comes in.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { begin, contract, LEASE, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("", " a month", "400 pounds");
  if (FAULT) {
    await begin(it.page, "Editing", "Alt+ArrowDown");
    await until(() => lease.text().startsWith("The term is one year.\nThe rent"), "the clause has moved");
  }
  const copy = await lease.send();
  lease.acceptAll();
  await lease.receive(copy);
  if ((await lease.suggestions()).length) lease.acceptAll();
  const [line] = /The rent.*/.exec(lease.text());
  return line === "The rent is 400 pounds a month." ? [] : [`the clause reads: ${line}`];
}));
