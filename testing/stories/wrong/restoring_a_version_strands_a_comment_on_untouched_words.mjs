#!/usr/bin/env node
// Ann names a version, moves the third item of a list to the top, and restores the version. The text is as it was, but the comment on the first item, which she never touched, says "The text is gone" for good. A deleted column that is restored loses its comments too.
// Promise: 52, 63.
// Right result: every comment quotes its words.
// Cause: tideline editor/versions.rs compares the two texts by their letters alone, and so may delete and retype what never moved. tideline-core dossier/merge/collision/retyped.rs follows only a copy that stands in the same place and equals one deletion.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, replace, textOf } from "../lib/albums.mjs";
const TEXT = "The tenant shall pay for:\ngas;\nwater;\ncouncil tax; and\nthe telephone.\nSigned today.", MOVED = "council tax; and\n";
verdict(await desk(async (ann) => {
  const { first: document } = ann, { operations } = await ask(ann, "status");
  for (const text of ["gas", "water", "council tax"])
    await ask(ann, "comments", { comment: { document, operations, from: TEXT.indexOf(text), to: TEXT.indexOf(text) + text.length, text } });
  const { op: version } = await ask(ann, "versions", { name: "As agreed" });
  replace(ann, MOVED, "");
  if (FAULT) await ask(ann, "edit", { document: "first", at: TEXT.indexOf("gas"), delete: 0, insert: MOVED });
  await ask(ann, "versions", { restore: { document, version } });
  if (textOf(ann) !== TEXT) throw new Error(textOf(ann));
  return (await ask(ann, "comments")).filter(({ quote }) => !quote).map(({ remarks }) => `the comment on "${remarks[0].text}" quotes nothing`);
}, TEXT));
