#!/usr/bin/env node
// The other side accepts a suggestion in Word and changes nothing else. Its words come back as theirs, and Accept all doubles them.
// Right result: the text reads as both sides agreed.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("Pets are allowed", "No Pets are allowed indoors");
  const copy = await lease.send();
  if (FAULT) {
    copy.change(/<w:del .*?<\/w:del>/g, "");
    copy.change(/<w:ins [^>]*>(.*?)<\/w:ins>/g, "$1");
  }
  await lease.receive(copy);
  lease.acceptAll();
  const line = lease.text().split("\n")[2];
  return line === "No Pets are allowed indoors." ? [] : [`the agreed line reads: ${line}`];
}));
