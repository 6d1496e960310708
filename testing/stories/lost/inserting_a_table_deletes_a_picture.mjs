#!/usr/bin/env node
// Insert, Picture and then Insert, Table deletes the picture, with no notice.
// Promises: 1, 48.
// Right result: the table goes below the picture.
// Cause: web/src/editor/tables.ts `insertTable` takes over any empty line, also a picture's or a footnote's.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, choose, hasPicture, textOf, until } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  await addPicture(ann, 0);
  if (!FAULT) await ann.page.locator(".cm-content").pressSequentially("The roof");
  await choose(ann, "Insert", "Table");
  await until(() => textOf(ann).includes("\t"), "the table is saved");
  return (await hasPicture(ann)) ? [] : ["the picture has gone"];
}));
