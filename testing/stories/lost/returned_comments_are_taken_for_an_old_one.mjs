#!/usr/bin/env node
// The other side's comments are left out if an earlier one, on words that have since been replaced, says the same.
// Right result: each comment comes in, on its own words.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  const first = await lease.send("Export for Word");
  first.comment("400", "Not agreed.");
  await lease.receive(first);
  if (FAULT) await lease.edit("400", "975");
  const second = await lease.send("Export for Word");
  for (const words of ["one year", "Pets"]) second.comment(words, "Not agreed.");
  const said = await lease.receive(second), quotes = (await lease.comments()).map(({ quote }) => quote);
  return quotes.includes("one year") && quotes.includes("Pets") ? [] : [`two new comments did not come in, and the editor says: ${said}`];
}));
