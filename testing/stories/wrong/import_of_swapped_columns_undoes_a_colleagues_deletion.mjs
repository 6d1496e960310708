#!/usr/bin/env node
// In an exported table, Ann puts a column of figures before the column of labels. Ben has meanwhile emptied one of those cells. His figure came back, with no mark.
// With CONTROL=1 she changes only the last line.
// Promise: 67, 34.
// Right result: the cell stays empty, or is marked.
// Cause: the figure was typed again, and nothing said that it had moved within its line.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace, textOf } from "../lib/albums.mjs";
import { importText } from "../lib/reimports.mjs";
const TEXT = "Cleaning\t1411\t1211\t2626\nTax\t4616\t1809\t2823\nSigned today.";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  replace(ben, "1411", "");
  importText(ann, FAULT ? TEXT.replace(/^(\w+)\t(\d+)/gm, "$2\t$1") : TEXT.replace("today", "on Monday"));
  ben.sync();
  const isMarked = (await ask(ann, "collisions")).total > 0;
  return textOf(ann).includes("1411") && !isMarked ? ["the figure that he deleted is back, with no mark"] : [];
}, TEXT));
