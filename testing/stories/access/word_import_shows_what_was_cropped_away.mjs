#!/usr/bin/env node
// A picture that was cropped in Word, say to cut a source's name from a screenshot, comes in whole. The hidden part is then in the
// document for every member, and on paper. The import says nothing, though it leaves out hidden text and says so.
// Promise: 57.
// Right result: the part that Word does not show is not shown or printed.
// Cause: web/src/import/docx-body.ts:343-353 takes the picture's file, and never reads a:srcRect.
// Fails with: the half that was cropped away is shown and printed. Notice
import { desk, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { boxOf, drawing, isBlue, isRed, open, picture, pixelsOf, print, withPicture } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  // Word shows the blue half. The red half is cropped away, or in the control is not in the file.
  const png = await picture(d, FAULT ? 400 : 200, 200, [["blue", 0, 0, 200, 200], ["red", 200, 0, 200, 200], ["white", 220, 100, "The source"]]);
  const { id, notice } = await d.bring("story.docx", withPicture(para(run("See below.")) + para(drawing({ crop: FAULT ? '<a:srcRect r="50000"/>' : "" })), png));
  await open(d, id);
  await d.page.locator(".frame img").waitFor();
  const sheet = pixelsOf(await print(d)), red = boxOf(sheet, isRed);
  if (!boxOf(sheet, isBlue)) throw new Error("the picture was not printed");
  return red && red.right - red.left > 2 ? [`the half that was cropped away is shown and printed. Notice: "${notice}"`] : [];
}));
