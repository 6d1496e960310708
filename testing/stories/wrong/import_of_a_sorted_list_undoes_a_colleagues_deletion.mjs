#!/usr/bin/env node
// In an exported file, Ann sorts three figures that are listed under a heading. Ben has meanwhile deleted the first figure, and left its dash. It came back, with no mark.
// With CONTROL=1 she changes only the last line.
// Promise: 67, 34.
// Right result: it stays deleted, or is marked.
// Cause: the figures were corrected in place, and nothing said that his had moved.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace, textOf } from "../lib/albums.mjs";
import { importText } from "../lib/reimports.mjs";
const list = (...figures) => `Disputed:\n${figures.map((it) => `- ${it}\n`).join("")}\nSigned today.`;
const TEXT = list(8346, 6699, 2738);
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  replace(ben, "8346", "");
  importText(ann, FAULT ? list(2738, 6699, 8346) : TEXT.replace("today", "on Monday"));
  ben.sync();
  const isMarked = (await ask(ann, "collisions")).total > 0;
  return textOf(ann).includes("8346") && !isMarked ? ["the figure that he deleted is back, with no mark"] : [];
}, TEXT));
