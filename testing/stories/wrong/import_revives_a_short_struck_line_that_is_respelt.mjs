#!/usr/bin/env node
// An item of a list, "Licence fee", is struck out. In an exported file, which cannot show that, Ann respells it "License fees". The import makes the item live, and says nothing. So it does for "Subleting" to "Subletting", or "1000" to "1,000".
// With CONTROL=1 she respells only one of the words.
// Promise: 68, 67, 47.
// Right result: it stays struck, as a longer line does.
// Cause: tideline content/carried_formats/striking.rs `is_fresh` takes a line for new if no whole word of it is kept.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
const ITEM = FAULT ? "License fees" : "License fee";
verdict(await desk(async (ann) => {
  const { lease, said } = await reimport(ann, "The tenant pays:\n\n- ~~Licence fee~~\n- Rent", (text) => text.replace("Licence fee", ITEM));
  const isStruck = spansOf(lease, "strike").some(([words]) => words.includes(ITEM));
  return isStruck || /struck|strik/.test(said) ? [] : [`the struck item is live again, after "${said}"`];
}));
