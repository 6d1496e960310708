#!/usr/bin/env node
// Ann deletes three commented words with three presses of Ctrl+Backspace, and presses Undo once. The text is as it was, but the comment says "The text is gone" for good.
// Promise: 46, 52.
// Right result: it quotes the words again.
// Cause: tideline-core dossier/merge/collision/retyped.rs `copy_of` wants the copy to equal one whole deletion, unless each deletion was of one character. One undo types three deletions as one insertion.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { ask, textOf, until } from "../lib/albums.mjs";
const [TEXT, WORDS] = ["The tenant shall repair the roof", "repair the roof"];
verdict(await desk(async (ann) => {
  const { page, first: document } = ann, { operations } = await ask(ann, "status");
  await ask(ann, "comments", { comment: { document, operations, from: TEXT.indexOf(WORDS), to: TEXT.length, text: "Is this so?" } });
  await page.getByRole("group", { name: "Formatting" }).waitFor();
  await page.locator(".cm-content").press("Control+End");
  for (let word = 0; word < 3; word++) await page.keyboard.press(FAULT ? "Control+Backspace" : "Control+Shift+ArrowLeft");
  if (!FAULT) await page.keyboard.press("Backspace");
  await until(() => !textOf(ann).includes("repair"), "the words are deleted");
  await page.keyboard.press("Control+z");
  await until(() => textOf(ann) === TEXT, "the words are back");
  await sleep(500);
  const [{ quote }] = await ask(ann, "comments");
  return quote === WORDS ? [] : [`the comment quotes "${quote}"`];
}, TEXT));
