#!/usr/bin/env node
// Paragraph 1204 of a long pleading is printed as paragraph 204, and nothing says so. The screen and the Word export have 1204.
// Promises: 59, 48.
// Right result: the whole number is on the paper, so 1204 and 2204 differ there by a digit's worth of ink.
// Cause: web/src/styles/formatting.css:193 leaves a list 2.1em for its numbers, and what hangs beyond the page's box is cut off.
// Fails with: paragraphs 1204 and 2204 both print as 204: the sheets differ in
// Known issue: Paper
import { readFileSync } from "node:fs";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { open, pixelsOf, print, wordsOn } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const sheets = [];
  for (const number of FAULT ? [1204, 2204] : [14, 24]) {
    const { id, lines } = await d.bring(`from ${number}.md`, `${number}. It is denied.\n`);
    await open(d, id);
    const path = await print(d);
    if (lines[0] !== `${number}. It is denied.` || !wordsOn(path).includes("denied")) throw new Error("the list was not made or not printed");
    pixelsOf(path, 150);
    sheets.push(readFileSync(`${path}.ppm`));
  }
  const differing = sheets[0].filter((value, at) => Math.abs(value - sheets[1][at]) > 100).length / 3;
  return differing < 20 ? [`paragraphs 1204 and 2204 both print as 204: the sheets differ in ${differing} pixels`] : [];
}));
