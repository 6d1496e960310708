#!/usr/bin/env node
// Ann changes the deposit from 400 to 750, and then types "not " in the clause on subletting. Ben moves that
// clause to the end, by cutting and pasting. Ann presses Undo once, to take back "not ". It stays, and the
// deposit goes back to 400 instead, with no notice.
// Promise 46; the guide says that Undo refuses, and only "next time goes on to your edit before".
// Right: one Undo takes back "not " or refuses. Either way the deposit is still 750.
// Cause: web/src/editor/history.ts:116. A step that a colleague's cut has emptied is passed over in silence,
// and the one beneath is carried out by the same key press.
// CONTROL=1: Ben moves nothing.
// Fails with: one Undo took back the deposit, and not the last edit
// Known issue: Undo
import { verdict, FAULT } from "../lib/desk.mjs";
import { pair } from "../lib/pair.mjs";
verdict(await pair(async ({ ann, ben, text }) => {
  await ann.select("400");
  await ann.type("750");
  await ann.before("sublet");
  await ann.type("not ");
  if (FAULT) {
    await ben.replace("The tenant may not sublet.\n", "");
    await ben.append("\nThe tenant may not sublet.");
  }
  if (!text().includes("is 750 pounds")) throw new Error(text());
  await ann.press("Control+z");
  if (text().includes("is 750 pounds")) return [];
  return [`one Undo took back the deposit, and not the last edit: ${JSON.stringify(text())}. Notices: "${await ann.notices()}"`];
}));
