#!/usr/bin/env node
// A Hebrew or Arabic paragraph is exported for Word as if it ran from the left. Its parts change places around each Latin name, so
// "Alpha shall pay Beta", read from the right, has Beta first. Nothing says so. The screen and the paper are right.
// Promise: 59.
// Right result: LibreOffice lays the export out with Alpha to the right of Beta, as on paper.
// Cause: web/src/export/docx.ts:194 and :182 write no w:bidi for a paragraph and no w:rtl for a run.
// Needs: libreoffice, poppler
// Fails with: of Beta on paper, and to the
// Known issue: Word
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { exportForWord, layOut, print, wordsOn } from "../lib/papers.mjs";
const sideOf = (path) => {
  const [alpha, beta] = ["Alpha", "Beta"].map((name) => +new RegExp(`xMin="([\\d.]+)"[^>]*>[^<]*${name}`).exec(wordsOn(path, "-bbox"))[1]);
  return alpha > beta ? "right" : "left";
};
verdict(await desk(async (d) => {
  const [inWord, onPaper] = [sideOf(layOut(d, await exportForWord(d))), sideOf(await print(d))];
  return inWord === onPaper ? [] : [`Alpha is to the ${onPaper} of Beta on paper, and to the ${inWord} in the Word file`];
}, FAULT ? "חברת Alpha תשלם לחברת Beta סך 500 דולר." : "The firm Alpha shall pay the firm Beta 500 dollars."));
