#!/usr/bin/env node
// Search gives the other side's comment as that of the person who imported their file.
// Right result: it has the name that the file claims, as the comment's own card does.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE), text = "We waive the arrears.";
  if (FAULT) {
    const copy = await lease.send("Export for Word");
    copy.comment("400", text);
    await lease.receive(copy);
  } else await lease.ask("comments", { comment: { document: lease.document, operations: 1e9, from: 12, to: 15, text } });
  const found = it.peer.cli("search", "arrears");
  return found.includes(FAULT ? "Cy" : "Ann") ? [] : [`search says: ${found}`];
}));
