#!/usr/bin/env node
// A lease has clauses 1 and 2, and then a Schedule with items 1 and 2. Ann moves the Schedule's heading up with Alt+Up, and
// back with Alt+Down. Every line is where it was, but the Schedule's items are now saved as 3 and 4, with no notice.
// Numbering the line between two lists and unnumbering it again does the same. Neither did before lists were mended after each edit.
// Promise: 48 (lists and keys).
// Right result: the Schedule starts at 1, as it did.
// Cause: web/src/editor/running-numbers.ts takes two lists that touch for a moment for one, and has the second carry on once they part.
// CONTROL=1: she moves the last item up and back.
import { desk, labelled, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
const item = (words) => ["number 0", words];
verdict(await desk(async (it) => {
  const { page, peer, dossier } = it;
  await sheet(it, [item("Rent"), item("Notice"), ["heading 1", "Schedule"], item("Table"), item("Chairs")]);
  await page.locator(".cm-content[contenteditable=true] .cm-line", { hasText: FAULT ? "Schedule" : "Chairs" }).click();
  for (const key of ["Alt+ArrowUp", "Alt+ArrowDown", "Control+End", "."]) await page.keyboard.press(key);
  for (let tries = 0; tries < 100; tries++, await sleep(100)) {
    const { text, formats } = await peer.ask(`dossiers/${dossier}/history/${page.url().split("/").pop()}/1000000000`);
    if (text !== "Rent\nNotice\nSchedule\nTable\nChairs.") continue;
    const lines = labelled(text, formats);
    return lines.includes("1. Table") ? [] : [`the Schedule is renumbered: ${lines.join(" | ")}`];
  }
  throw new Error("the lines did not come back");
}));
