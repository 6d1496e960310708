#!/usr/bin/env node
// Our suggestion adds a sentence at the end of a paragraph. Cy rejects it in Word, and changes the first words of the next paragraph, with
// tracking on. His change comes only as a nameless comment, which says that it is in place of ours. With CONTROL=1 he changes a later paragraph.
// Right result: his change is a suggestion in his name, since it cannot mix with ours.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { added, contract, deleted, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("", " It is paid monthly.", "400 pounds.");
  const copy = await lease.send();
  copy.change(/<w:ins [^>]*>.*?<\/w:ins>/, "");
  const [old, words] = FAULT ? ["The term", "This lease"] : ["Pets", "Cats"];
  copy.replace(old, deleted(old) + added(words));
  const said = await lease.receive(copy);
  const isSuggested = (await lease.suggestions()).some(({ claimed_author }) => claimed_author === "Cy");
  return isSuggested ? [] : [`Cy's change is no suggestion: ${said}`];
}));
