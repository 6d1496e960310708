#!/usr/bin/env node
// Alt+Down takes a photograph from under "Before the works" to under "After the works". Compare shows one line's ending deleted and one added, and nothing of a picture. What changed is built alike.
// Promise: 63, 54.
// Right result: it says that a picture has moved, or has gone and come.
// Cause: tideline editor/comparison.rs `add_removed_pictures` only counts each exhibit's pictures, and `reformatted` reports no style for the added line.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, ask, textOf, until } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { page } = ann, present = async () => JSON.stringify((await ask(ann, `history/${ann.first}/1000000000`)).formats);
  await addPicture(ann, 0);
  const [{ op: version }, before] = [await ask(ann, "versions", { name: "As filed" }), await present()];
  await page.locator(".cm-content").press(FAULT ? "Alt+ArrowDown" : "Backspace");
  await until(async () => (await present()) !== before, "the change is saved");
  if (FAULT && textOf(ann) !== "Before the works\nAfter the works\n\nSigned.") throw new Error(textOf(ann));
  const comparison = JSON.stringify(await ask(ann, `history/${ann.first}/${version}/1000000000`));
  return comparison.includes("picture") ? [] : ["the comparison says nothing of a picture"];
}, "Before the works\nAfter the works\nSigned."));
