#!/usr/bin/env node
// The other side deletes, with tracking on, all the words of a suggestion. The import says that nothing came in.
// Right result: their deletion shows, as a suggestion, a comment or a notice.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, deleted, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await (FAULT ? lease.suggest("", " not", "Pets are") : lease.edit(" allowed", " not allowed"));
  const copy = await lease.send(FAULT ? undefined : "Export for Word");
  copy.replace(" not", deleted(" not"));
  const said = await lease.receive(copy), waiting = await lease.suggestions();
  const isUnchanged = waiting.length === 1 && !waiting[0].claimed_author && !waiting[0].is_outdated;
  return isUnchanged && said.endsWith("0 suggestions and 0 comments came in.") ? [`their deletion is nowhere, and the editor says: ${said}`] : [];
}));
