#!/usr/bin/env node
// Ann adds "keep a cat but a dog, and may " to "The tenant may sublet." Ben corrects that to "but not a dog".
// Ann presses Undo. Her words go and his stays, so both laptops read "The tenant may not sublet.", which
// nobody wrote, with no mark and no notice.
// Promises 46 (undo refuses rather than garble a colleague's words) and 34.
// Right: Undo refuses, or the sentence is as it was at first, or it is marked on Ben's laptop too.
// Cause: web/src/editor/history.ts:233. mayGarble lets any removal of whole words pass, even when a
// colleague's words lie between its pieces, and so are left in another context.
// CONTROL=1: Ben writes in another clause.
// Fails with: unmarked. Notices
// Known issue: Undo
import { verdict, FAULT } from "../lib/desk.mjs";
import { pair } from "../lib/pair.mjs";
verdict(await pair(async ({ ann, ben, text, marks }) => {
  const clause = () => text().split("\n")[1];
  await ann.before("sublet");
  await ann.type("keep a cat but a dog, and may ");
  await ben.insertBefore(FAULT ? "a dog" : "in writing", "not ");
  const written = ["The tenant may sublet.", clause()];
  await ann.press("Control+z");
  if (written.includes(clause()) || (await marks())) return [];
  return [`Undo turned "${written[1]}" into "${clause()}", unmarked. Notices: "${await ann.notices()}"`];
}));
