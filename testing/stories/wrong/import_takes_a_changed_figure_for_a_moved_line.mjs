#!/usr/bin/env node
// One import of Ann's deletes the deposit, a line that reads "400", and makes the rent 400 pounds. Ben has meanwhile made the deposit 450. A card says that he had "450 pounds is the rent", and the comment on the deposit now quotes the rent.
// With CONTROL=1 she makes the rent 500.
// Promise: 61, 52, 34.
// Right result: his figure is offered as the deposit, and the comment says that its text is gone.
// Cause: tideline-core dossier/merge/collision/moved_lines/noting.rs compares any short paste that begins a line with the cut lines, though the rest of its line is old.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace } from "../lib/albums.mjs";
import { importText } from "../lib/reimports.mjs";
const TEXT = "300 pounds is the rent.\nThe term is a year.\nDeposit:\n400\nSigned today.", from = TEXT.indexOf("400");
verdict(await desk(async (ann) => {
  const ben = await colleague(ann), { operations } = await ask(ann, "status"), faults = [];
  await ask(ann, "comments", { comment: { document: ann.first, operations, from, to: from + 3, text: "I agree to this." } });
  replace(ben, "400", "450");
  importText(ann, `${FAULT ? 400 : 500} pounds is the rent.\nThe term is a year.\nSigned today.`);
  ben.sync();
  if (ann.peer.cli("collisions", ann.dossier).includes("450 pounds is the rent")) faults.push("Ben is said to have had a rent that he never wrote");
  if ((await ask(ann, "comments"))[0].quote) faults.push("the comment on the deposit is on the rent");
  return faults;
}, TEXT));
