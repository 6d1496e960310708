#!/usr/bin/env node
// A named version shows its picture after that exhibit is deleted. Restoring the version gives "This picture is not among the exhibits" in its place.
// Promise: 63 (restoring a version makes the document read so again).
// Right result: the restored document shows the picture.
// Cause: tideline editor/versions.rs restores text and formats, and lists no exhibit again.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, ask, choose, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { page } = ann, frame = page.locator(".sheet:not(.past) .frame");
  await addPicture(ann, 0);
  await ask(ann, "versions", { name: "As filed" });
  replace(ann, "\n", "");
  if (FAULT) ann.peer.cli("exhibits", ann.dossier, "--delete", "roof.png");
  await page.getByRole("link", { name: "History" }).click();
  await page.getByLabel("Version, by name").selectOption({ label: "As filed" });
  await page.locator(".past .frame img").waitFor();
  await choose(ann, /^Versions/, "Restore this version…");
  await page.getByRole("button", { name: "Restore", exact: true }).click();
  await frame.filter({ hasNotText: "Fetching" }).waitFor();
  return (await frame.locator("img").count()) ? [] : [`the restored document reads "${await frame.innerText()}"`];
}));
