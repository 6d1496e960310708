#!/usr/bin/env node
// A document ends in a picture with no caption, and has a footnote. Backspace at the start of the footnote makes its words the picture's caption, with no notice. The reference is left with no note. Delete in the empty caption does the same.
// Promise: 48.
// Right result: the key does nothing, as it does after a line of words.
// Cause: web/src/editor/bounds.ts `besideNotes` lets the line feed go if the line before is empty, and keeping-pictures.ts then gives the joined line the picture's style.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { attach, picture } from "../lib/papers.mjs";
import { sheet } from "../lib/sheets.mjs";
const NOTE = "This is privileged.";
verdict(await desk(async (ann) => {
  const { page } = ann, exhibit = await attach(ann, "signature.png", await picture(ann, 40, 40, [["red", 0, 0, 40, 40]]));
  await sheet(ann, [["", "The rent is due†."], [`picture ${exhibit}`, FAULT ? "" : "Signed"], ["note a", NOTE]], [["note", "†", "a"]]);
  await page.getByRole("group", { name: "Formatting" }).waitFor();
  await page.locator(".cm-content").press("Control+End");
  for (const key of ["Home", "Backspace"]) await page.keyboard.press(key);
  await sleep(1000);
  await page.reload();
  const line = await page.locator(".cm-line", { hasText: NOTE }).getAttribute("class");
  return line.includes("footnote") ? [] : [line.includes("picture") ? "the footnote has become the picture's caption" : `the footnote is now ${line}`];
}));
