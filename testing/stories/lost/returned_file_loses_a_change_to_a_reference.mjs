#!/usr/bin/env node
// The other side types another number into a reference, with tracking on. The import says that nothing came in.
// Right result: their change shows, as a suggestion, a comment or a notice.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { added, CLAUSES, contract, deleted, REFERENCE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await (FAULT ? contract(it, CLAUSES, REFERENCE) : contract(it, CLAUSES.map(([style, words]) => [style, words.replace("§", "2")])));
  const copy = await lease.send("Export for Word");
  copy.replace("2", deleted("2") + added("3"));
  const said = await lease.receive(copy);
  return said.endsWith("0 suggestions and 0 comments came in.") ? [`their change is nowhere, and the editor says: ${said}`] : [];
}));
