#!/usr/bin/env node
// Ann writes £40,000, Ben changes the 4 to 5, and she changes that to 6. Her own work then read £640,000.
// Promise: 66.
// Right result: it reads £60,000, and the deleted 4 stands apart.
// Cause: tideline editor/own_work.rs put what others had deleted among what still shows.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  replace(FAULT ? ben : ann, "4", "5");
  ben.sync();
  replace(ann, "5", "6");
  const work = await ask(ann, `own-work/${ann.first}`);
  return work[0] === "The fee is £60,000." ? [] : [`her work reads ${JSON.stringify(work)}`];
}, "The fee is £40,000."));
