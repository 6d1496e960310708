#!/usr/bin/env node
// Ann's 500 and Ben's 900 read "500900 pounds". Printed from the text, the page warns of that. Printed from History, the same version does not.
// Promises: 34, 59 (paper warns of collisions).
// Right result: both warn.
// Cause: web/src/screens/History.tsx `printable` gives no collisions.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { colleague, replace } from "../lib/albums.mjs";
import { print, wordsOn } from "../lib/papers.mjs";
verdict(await desk(async (ann) => {
  const { page } = ann, ben = await colleague(ann);
  replace(ann, "400", "500");
  replace(ben, "400", "900");
  ben.sync();
  await page.getByText("1 sentence that nobody wrote").waitFor();
  if (FAULT) {
    await page.getByRole("link", { name: "History" }).click();
    await page.locator(".past", { hasText: "pounds" }).waitFor();
  }
  const paper = wordsOn(await print(ann));
  if (!/500900|900500/.test(paper)) throw new Error(paper);
  return paper.includes("nobody wrote") ? [] : [`the page has no warning: ${paper.trim()}`];
}, "The fee is 400 pounds."));
