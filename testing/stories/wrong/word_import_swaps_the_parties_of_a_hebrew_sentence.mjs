#!/usr/bin/env node
// A right-to-left paragraph of a Word file that begins with a Latin name comes in running from the left. "Alpha shall pay Beta", read
// from the right, then says that Beta shall pay Alpha. The import says nothing.
// Promise: 57.
// Right result: Alpha stands on the same side of Beta as in LibreOffice. As a paragraph here has no direction of its own, a notice
// that names the lost direction will do.
// Cause: web/src/import/docx-body.ts:249 never reads w:bidi, and the editor goes by the first letter.
// Needs: libreoffice, poppler
// Fails with: of Beta in the file, and to the
// Known issue: Word
import { writeFileSync } from "node:fs";
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { layOut, open, print, wordsOn } from "../lib/papers.mjs";
const file = docx(para((FAULT ? "" : run("חברת ", "<w:rtl/>")) + run("Alpha") + run(" תשלם לחברת ", "<w:rtl/>") + run("Beta"), "<w:bidi/>"));
const sideOf = (path) => {
  const [alpha, beta] = ["Alpha", "Beta"].map((name) => +new RegExp(`xMin="([\\d.]+)"[^>]*>[^<]*${name}`).exec(wordsOn(path, "-bbox"))[1]);
  return alpha > beta ? "right" : "left";
};
verdict(await desk(async (d) => {
  writeFileSync(`${d.place}/deal.docx`, file);
  const { id, notice } = await d.bring("deal.docx", file);
  await open(d, id);
  const [inWord, here] = [sideOf(layOut(d, `${d.place}/deal.docx`)), sideOf(await print(d))];
  return inWord === here || /direction|right.to.left/.test(notice) ? [] : [`Alpha is to the ${inWord} of Beta in the file, and to the ${here} once imported. Notice: "${notice}"`];
}));
