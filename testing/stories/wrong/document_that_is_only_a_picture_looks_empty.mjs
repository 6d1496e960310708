#!/usr/bin/env node
// A Word file that holds only a picture, such as a scanned letter, becomes a document that looks empty. The import says nothing.
// Promises: 57, 48.
// Right result: the picture is shown.
// Cause: web/src/editor/drawing.ts:40 draws only the visible ranges, and a text of no characters has none.
// Fails with: the document shows no picture, only
import { desk, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { drawing, open, picture, withPicture } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const png = await picture(d, 200, 200, [["blue", 0, 0, 200, 200]]);
  const { id, notice } = await d.bring("scan.docx", withPicture(para(drawing()) + (FAULT ? "" : para(run("Received."))), png));
  await open(d, id);
  const isShown = await d.page.locator(".sheet img[src^='blob:']").waitFor({ timeout: 10_000 }).then(() => true, () => false);
  return isShown ? [] : [`the document shows no picture, only "${(await d.page.locator(".cm-content").innerText()).trim()}". Notice: "${notice}"`];
}));
