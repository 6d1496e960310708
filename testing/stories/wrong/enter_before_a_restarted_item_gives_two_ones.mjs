#!/usr/bin/env node
// A list that starts again at 1 directly follows another. Ann presses Enter at the start of its first item, to put a new one above it.
// Both are now numbered 1. Before lists were mended after each edit, they were 1 and 2.
// Promise: 48 (lists and keys).
// Right result: the second list reads 1, 2, 3.
// Cause: web/src/format/lists.ts `joinNeighbours` puts the new item in the list above, though it keeps its start. So the old one is given that start too.
// CONTROL=1: she presses Enter at the item's end.
import { desk, labelled, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
const item = (words) => ["number 0", words];
verdict(await desk(async (it) => {
  const { page, peer, dossier } = it;
  await sheet(it, [item("Rent"), item("Notice"), ["number 0 1", "Table"], item("Chairs")]);
  await page.locator(".cm-content[contenteditable=true] .cm-line", { hasText: "Table" }).click();
  for (const key of [FAULT ? "Home" : "End", "Enter", "Control+End", "."]) await page.keyboard.press(key);
  for (let tries = 0; tries < 100; tries++, await sleep(100)) {
    const { text, formats } = await peer.ask(`dossiers/${dossier}/history/${page.url().split("/").pop()}/1000000000`);
    if (!text.endsWith(".")) continue;
    const lines = labelled(text, formats);
    return lines.at(-1) === "3. Chairs." ? [] : [`two items have one number: ${lines.join(" | ")}`];
  }
  throw new Error("nothing was saved");
}));
