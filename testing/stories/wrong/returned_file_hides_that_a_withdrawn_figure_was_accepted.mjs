#!/usr/bin/env node
// Our suggestion of 450 for 400 goes out, and we then reject it. The other side accepts it in Word, so their contract says 450 with no mark.
// The import says "Here already", though 450 is neither in our text nor waiting. With CONTROL=1 we do not reject it.
// Right result: a suggestion or a comment tells that their copy says 450.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("400", "450");
  const copy = await lease.send();
  if (FAULT) it.peer.cli("reject", it.dossier, "--all", "--document", "lease");
  copy.change(/<w:del .*?<\/w:del>/g, "");
  copy.change(/<w:ins [^>]*>(.*?)<\/w:ins>/g, "$1");
  const said = await lease.receive(copy);
  const isTold = (await lease.suggestions()).length > 0 || (await lease.comments()).length > 0;
  return isTold ? [] : [`nothing tells that their copy says 450: ${said}`];
}));
