#!/usr/bin/env node
// A form has each figure on a line below its label. In an exported file, Ann makes the rent of 300 into 400, and the deposit of 400 into "None". Ben has meanwhile made the deposit 450. The rent then reads 450, with no mark.
// With CONTROL=1 she makes the rent 500.
// Promise: 67, 34.
// Right result: the rent is hers, and the deposit is marked.
// Cause: tideline content/diff can keep either the line "400" or the line "Deposit:", and keeps the figure, so the old deposit's digits become the rent's.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace, textOf } from "../lib/albums.mjs";
import { importText } from "../lib/reimports.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  replace(ben, "400", "450");
  importText(ann, `Rent:\n${FAULT ? 400 : 500}\nDeposit:\nNone\nSigned today.`);
  ben.sync();
  const isMarked = (await ask(ann, "collisions")).total > 0;
  return textOf(ann).startsWith("Rent:\n450") && !isMarked ? ["his deposit has become the rent, with no mark"] : [];
}, "Rent:\n300\nDeposit:\n400\nSigned today."));
