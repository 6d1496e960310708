#!/usr/bin/env node
// With "by word" ticked, Find misses an Arabic or Hebrew word that ends in a vowel sign, though it is typed exactly as written.
// Such words are common in unvowelled Arabic too. They were found before Find and Search shared one table.
// Promise: 48 (find and replace).
// Right result: one result.
// Cause: web/src/editor/plain-query.ts folds the sign away, and asks whether the match ends a word before it is extended over that sign.
// CONTROL=1: "by word" is not ticked.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
const WORD = "وفقاً";
verdict(await desk(async (it) => {
  await sheet(it, [["", "Lease"], ["", `${WORD} للعقد`]]);
  await it.page.locator(".cm-content[contenteditable=true]").press("Control+f");
  const panel = it.page.locator(".cm-search");
  await panel.locator("[name=word]").setChecked(FAULT);
  await panel.locator("[name=search]").fill(WORD);
  await panel.locator("[name=search]").press("Enter");
  const isFound = await it.page.locator(".cm-searchMatch").first().waitFor({ timeout: 4000 }).then(() => true, () => false);
  return isFound ? [] : ["the word is not found"];
}));
