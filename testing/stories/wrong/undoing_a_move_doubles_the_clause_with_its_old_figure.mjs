#!/usr/bin/env node
// Ann cuts the clause on the deposit and pastes it higher up. Ben changes its 400 to 900. Ann presses Undo,
// is told "Nothing was changed ... Try again", and does. The paste stays but the cut is undone, so the lease
// has the clause twice, at 900 and at 400 pounds, unmarked. The notice still reads "Nothing was changed".
// Promise 46: the figure that a colleague replaced comes back.
// Right: the clause is there once, with Ben's figure, or the two are marked.
// Cause: web/src/editor/history.ts:110-113 refuses the paste alone. Nothing ties the cut beneath to it.
// CONTROL=1: Ben changes another clause.
// Fails with: The deposit is 400 pounds
// Known issue: Undo
import { verdict, FAULT } from "../lib/desk.mjs";
import { pair } from "../lib/pair.mjs";
verdict(await pair(async ({ ann, ben, text, marks }) => {
  await ann.select("The deposit is 400 pounds.\n");
  await ann.press("Control+x");
  await ann.before("The tenant");
  await ann.press("Control+v");
  await (FAULT ? ben.replace("400", "900") : ben.replace("due", "paid"));
  const deposits = () => text().split("\n").filter((line) => line.includes("deposit")).join(" / ");
  const agreed = deposits();
  await ann.press("Control+z");
  await ann.press("Control+z");
  if (deposits() === agreed || (await marks())) return [];
  return [`the lease reads "${deposits()}", unmarked. Notices: "${await ann.notices()}"`];
}));
