#!/usr/bin/env node
// Our suggestion adds "Dogs and cats too." The other side strikes "Dogs and" through in Word, as a tracked change of formatting.
// The import says that nothing new came in, and Accept all gives the words unstruck. With CONTROL=1 they strike words of the text itself.
// Right result: a suggestion or a comment tells of the striking.
import { desk, FAULT, run, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
const STRUCK = '<w:strike/><w:rPrChange w:id="990" w:author="Cy" w:date="2026-03-02T10:00:00Z"><w:rPr/></w:rPrChange>';
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("", " Dogs and cats too.", "allowed.");
  const copy = await lease.send(), words = FAULT ? "Dogs and" : "one year";
  copy.replace(words, run(words, STRUCK));
  const said = await lease.receive(copy);
  const isTold = (await lease.suggestions()).length > 1 || (await lease.comments()).length > 0;
  return isTold ? [] : [`nothing tells of the striking: ${said}`];
}));
