#!/usr/bin/env node
// Ann's suggestion adds a sentence at the end of a paragraph. Cy leaves it alone in Word, and deletes the words of the next paragraph, with
// tracking on. His deletion comes in as Ann's. With CONTROL=1 he deletes those of a later paragraph.
// Right result: the deletion is in Cy's name.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, deleted, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("", " It is paid monthly.", "400 pounds.");
  const copy = await lease.send(), words = FAULT ? "The term is one year." : "Pets are allowed.";
  copy.replace(words, deleted(words));
  await lease.receive(copy);
  const { claimed_author } = (await lease.suggestions()).find(({ was }) => was.includes(words));
  return claimed_author === "Cy" ? [] : [`Cy's deletion is credited to ${claimed_author}`];
}));
