#!/usr/bin/env node
// Ctrl+P, or the browser's own Print, leaves out each picture that has not been scrolled to, though it is on this laptop.
// The paper says "A picture that has not been fetched", and the notice that it "could not be fetched or shown". Neither is so.
// Promises: 48, 59.
// Right result: the picture is on the paper.
// Cause: web/src/export/print.tsx:22 has only the pictures that were drawn. Only the File menu loads the rest (screens/FileMenu.tsx:62).
// Fails with: the paper lacks a picture that is on this laptop. Notice
// Known issue: Paper
import { desk, para, run, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { drawing, notices, open, picture, print, withPicture, wordsOn } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const before = Array.from({ length: FAULT ? 300 : 2 }, (_, n) => para(run(`Line ${n + 1}.`))).join("");
  const { id } = await d.bring("report.docx", withPicture(before + para(drawing()), await picture(d, 200, 200, [["blue", 0, 0, 200, 200]])));
  await open(d, id);
  await sleep(5000);
  const words = wordsOn(await print(d));
  if (!words.includes("Line 2.")) throw new Error("the document was not printed");
  return /not been fetched/.test(words) ? [`the paper lacks a picture that is on this laptop. Notice: "${await notices(d.page)}"`] : [];
}));
