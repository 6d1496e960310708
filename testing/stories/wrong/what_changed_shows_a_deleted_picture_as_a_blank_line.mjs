#!/usr/bin/env node
// Ben deletes a photograph that has no caption. What changed shows only a deleted line ending, just as for a blank line. Compare is built alike.
// Promises: 54, 63.
// Right result: it says that a picture has gone.
// Cause: tideline editor/comparison.rs gives a deleted run its striking, but not its paragraph's style.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, colleague, hasPicture, markRead, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  await addPicture(ann, 0);
  const ben = await colleague(ann);
  await markRead(ann);
  replace(ben, FAULT ? "\n" : " in", "");
  ben.sync();
  await ann.page.getByRole("link", { name: "What changed" }).click();
  await ann.page.getByText("deleted by Ben").waitFor();
  const shown = await ann.page.locator("main .page").innerText();
  return (await hasPicture(ann)) || /picture/i.test(shown) ? [] : [`no word of the picture: ${JSON.stringify(shown)}`];
}, "The roof fell in.\nThe wall stood."));
