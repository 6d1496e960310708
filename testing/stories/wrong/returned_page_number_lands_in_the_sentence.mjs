#!/usr/bin/env node
// The other side corrects the page of a citation. Its digits are suggested in the sentence, and the citation is unchanged.
// Right result: the sentence gains no stray figure.
import { writeFileSync } from "node:fs";
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { added, contract, deleted, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { peer, place } = it;
  writeFileSync(`${place}/Deed.pdf`, "%PDF-1.4");
  peer.cli("attach", "case", `${place}/Deed.pdf`);
  const [{ id }] = JSON.parse(peer.cli("--json", "exhibits", "case")).exhibits, sentence = "As the deed shows, 400 pounds are due.";
  const lease = await contract(it, [["", sentence], LEASE[3]], [["link", "the deed shows", `exhibit:${id}#page=12`]]);
  const copy = await lease.send("Export for Word");
  if (FAULT) copy.replace("12", deleted("12") + added("14"));
  await lease.receive(copy);
  if ((await lease.suggestions()).length) lease.acceptAll();
  const [line] = lease.text().split("\n");
  return line === sentence ? [] : [`the sentence reads: ${line}`];
}));
