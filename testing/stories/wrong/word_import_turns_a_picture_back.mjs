#!/usr/bin/env node
// A scan that was turned upright (or mirrored) in Word comes in on its side again, with no notice. The editor cannot turn it.
// Promise: 57.
// Right result: it stands as in Word, or the notice says that its turning was left out.
// Cause: web/src/import/docx-body.ts `readDrawing` ignores `rot`, `flipH` and `flipV` of `a:xfrm`.
import { desk, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { picture, open, drawing, withPicture } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const [width, height] = FAULT ? [200, 100] : [100, 200];
  const png = await picture(it, width, height, [["red", 0, 0, width, height]]);
  const shown = drawing({ turn: FAULT ? 'rot="5400000"' : "", size: `cx="${width * 9525}" cy="${height * 9525}"` });
  const { id, notice } = await it.bring("plan.docx", withPicture(para(run("The plan:")) + para(shown), png));
  await open(it, id);
  const box = await it.page.locator(".cm-content .frame img").boundingBox();
  return box.height > box.width || /picture/.test(notice) ? [] : [`upright in Word, the picture is ${box.width} wide and ${box.height} high. Notice: "${notice}"`];
}));
