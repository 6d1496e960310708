#!/usr/bin/env node
// A footnote has two paragraphs. The screen and Word number it once, but paper prints two footnotes that are both numbered 1.
// Promise: 59, 48.
// Right result: its number is printed once.
// Cause: web/src/export/html.tsx `toElements` gives every paragraph of a note `data-label`, where editor/drawing.ts `labelOf` labels only the first.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { print, wordsOn } from "../lib/papers.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (ann) => {
  await sheet(ann, [["", "The rent is due†."], ["note a", "See the schedule."], ...(FAULT ? [["note a", "It was varied in May."]] : [])], [["note", "†", "a"]]);
  const { length } = wordsOn(await print(ann)).match(/^\s*1\. /gm);
  return length === 1 ? [] : [`paper has ${length} footnotes numbered 1`];
}));
