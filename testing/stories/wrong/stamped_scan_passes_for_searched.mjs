#!/usr/bin/env node
// A scanned page that bears a typed stamp, as disclosed and filed papers do, counts as read whole. A search for its words says
// "0 results" and names no file. Without the stamp the same scan is named.
// Promise: 56.
// Right result: the file is named as not searched in whole, or the word is found.
// Cause: web/src/exhibits/reading.ts:67 takes any character on a page for all of its text.
// Fails with: 0 results, and the stamped scan is not named as unread
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, line, pdf, picture, search, stream } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const scan = await picture(d, 850, 1100, [["white", 0, 0, 850, 1100], ["black", 80, 200, "The commission was paid in cash."]], "image/jpeg");
  const objects = [stream("/Type/XObject/Subtype/Image/Width 850/Height 1100/ColorSpace/DeviceRGB/BitsPerComponent 8/Filter/DCTDecode", scan)];
  await attach(d, "letter.pdf", pdf(`q 612 0 0 792 0 0 cm /I Do Q\n${FAULT ? line("HARB-000123", 20, 9) : ""}`, { resources: "/XObject<</I 5 0 R>>", objects }));
  const { hits, gaps } = await search(d, "commission");
  return hits.length || gaps.length ? [] : ["0 results, and the stamped scan is not named as unread"];
}));
