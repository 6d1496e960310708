#!/usr/bin/env node
// An upright photograph from a phone, which stores it sideways with a note of how to turn it, is upright on screen and on paper.
// In the Word export it lies on its side, squeezed into an upright frame. Nothing says so.
// Promises: 59, 48.
// Right result: LibreOffice shows the export as the paper is, with blue above red.
// Cause: web/src/export/docx-pictures.ts:21-28 pairs the stored bytes with the turned width and height, and :41 writes no turn.
// Needs: libreoffice, poppler
// Fails with: the photograph is upright on paper, and on its side in the Word file
// Known issue: Word
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { boxOf, exportForWord, isBlue, isRed, layOut, picture, pixelsOf, print } from "../lib/papers.mjs";
/** Exif, with the one entry "turn a quarter to the right". */
const TURN = Buffer.from("ffe100224578696600004d4d002a00000008000101120003000000010006000000000000", "hex");
const isUpright = (path) => { const sheet = pixelsOf(path); return boxOf(sheet, isBlue).bottom <= boxOf(sheet, isRed).top; };
verdict(await desk(async (d) => {
  const sideways = await picture(d, 400, 200, [["blue", 0, 0, 200, 200], ["red", 200, 0, 200, 200]], "image/jpeg");
  const upright = await picture(d, 200, 400, [["blue", 0, 0, 200, 200], ["red", 0, 200, 200, 200]], "image/jpeg");
  const buffer = FAULT ? Buffer.concat([sideways.subarray(0, 2), TURN, sideways.subarray(2)]) : upright;
  await d.page.locator(".cm-content").click();
  await d.page.getByRole("button", { name: "Insert" }).click();
  const [chooser] = await Promise.all([d.page.waitForEvent("filechooser"), d.page.getByText(/^Picture/).click()]);
  await chooser.setFiles({ name: "gate.jpg", mimeType: "image/jpeg", buffer });
  await d.page.locator(".frame img").waitFor();
  if (!isUpright(await print(d))) throw new Error("the photograph is not upright on paper");
  return isUpright(layOut(d, await exportForWord(d))) ? [] : ["the photograph is upright on paper, and on its side in the Word file"];
}));
