#!/usr/bin/env node
// Ann inserts a picture, and opens another document while her peer is slow to take it. The usual notice of success comes, but the picture is in no document.
// Promises: 42, 48.
// Right result: the picture goes in, or she is told that it did not.
// Cause: web/src/editor/transfers.ts `addPictures` dispatches to a view that has been destroyed, whose writer has ended.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { ask, choosePicture, hasPicture, until } from "../lib/albums.mjs";
import { notices } from "../lib/papers.mjs";
verdict(await desk(async (ann) => {
  const { page, peer } = ann, other = page.getByRole("link", { name: "other" });
  await ask(ann, "filing", { make: { name: "other", text: "Other." } });
  await other.waitFor();
  await page.getByRole("group", { name: "Formatting" }).waitFor();
  peer.process.kill("SIGSTOP");
  await choosePicture(ann);
  if (FAULT) await other.click();
  await sleep(1500);
  peer.process.kill("SIGCONT");
  await until(() => notices(page), "a notice");
  const notice = await notices(page), isIn = await until(() => hasPicture(ann)).then(() => true, () => false);
  return isIn || !notice.startsWith("Pictures are also kept") ? [] : [`the picture is not in the document. Notice: ${notice}`];
}));
