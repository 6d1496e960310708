#!/usr/bin/env node
// Ann puts a photograph on a blank line, which Ben deletes meanwhile. After a sync it is on neither laptop, and nothing is marked or excluded. So too if the blank line was his, and is excluded.
// Promises: 1, 34, 49.
// Right result: the picture stays, or its place is marked.
// Cause: web/src/editor/pictures.ts `insertPicture` only styles the blank line's line feed, and no collision is found for a style whose character was deleted unseen.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, ask, colleague, hasPicture, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  await addPicture(ann, FAULT ? 1 : 0);
  replace(ben, "\n", "");
  ben.sync();
  const isKept = (await hasPicture(ann)) || (await ask(ann, "collisions")).total > 0;
  return isKept ? [] : ["her picture has gone, and nothing is marked"];
}, "The roof fell in.\n\nThe wall stood."));
