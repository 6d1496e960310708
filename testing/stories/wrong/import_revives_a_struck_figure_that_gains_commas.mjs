#!/usr/bin/env node
// A line "1000000.00" is struck out. In an exported file, Ann writes it as "1,000,000.00". The import makes it live, and says nothing. So it does for a telephone number that gains spaces.
// With CONTROL=1 she writes "1,000,000".
// Promise: 68, 67.
// Right result: it stays struck.
// Cause: tideline content/carried_formats/striking.rs `is_fresh` counts each group of digits as a word, and takes four for a new line.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
const FIGURE = FAULT ? "1,000,000.00" : "1,000,000";
verdict(await desk(async (ann) => {
  const { lease, said } = await reimport(ann, "The price is:\n\n- ~~1000000.00~~\n- To be agreed", (text) => text.replace("1000000.00", FIGURE));
  const isStruck = spansOf(lease, "strike").some(([words]) => words.includes(FIGURE));
  return isStruck || /struck|strik/.test(said) ? [] : [`the struck figure is live again, after "${said}"`];
}));
