#!/usr/bin/env node
// Ann corrects her comment while the Word file is away. When it returns unchanged, her old wording is a new comment.
// Right result: nothing comes in.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  const { op } = await lease.ask("comments", { comment: { document: lease.document, operations: 1e9, from: 12, to: 15, text: "We accept 400." } });
  const copy = await lease.send("Export with comments (.docx)");
  if (FAULT) await lease.ask("comments", { reword: { remark: op, text: "We do not accept 400." } });
  await lease.receive(copy);
  const said = (await lease.comments()).flatMap(({ remarks }) => remarks.map(({ text }) => text));
  return said.length === 1 ? [] : [`her old wording is back: ${said.sort().join(" / ")}`];
}));
