#!/usr/bin/env node
// Printing while History shows a version of a document gives only the first screenful of it. Nothing on the paper or the screen says so.
// Promise: 59 (paper says what it omits).
// Right result: all 200 lines are on the paper.
// Cause: only web/src/screens/Desk.tsx:53 offers the printer a whole copy. History prints the editor, which draws only what is on screen.
// Fails with: of 200 lines. Notice
// Known issue: Paper
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { notices, print, wordsOn } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  if (FAULT) await d.page.locator(".toolbar").getByText("History", { exact: true }).click();
  await sleep(2000);
  await d.page.getByText("Clause 1.", { exact: true }).first().waitFor();
  const lines = new Set(wordsOn(await print(d)).match(/Clause \d+\./g)).size;
  return lines === 200 ? [] : [`the paper has ${lines} of 200 lines. Notice: "${await notices(d.page)}"`];
}, Array.from({ length: 200 }, (_, n) => `Clause ${n + 1}.`).join("\n")));
