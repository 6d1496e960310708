#!/usr/bin/env node
// A picture is deleted, and its last copy destroyed. Restoring a version that had it lists the exhibit again, unannounced, and from then on every backup fails.
// With CONTROL=1 the picture is only deleted.
// Promises: 27, 63.
// Right result: backups pass as before, or the user is told that the exhibit comes back.
// Cause: tideline editor/versions.rs `plan_undeleting_pictures` does not ask whether anybody holds the picture.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { addPicture, ask, choose, replace, textOf, until } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { page, peer, dossier, place } = ann;
  await addPicture(ann, 0);
  await ask(ann, "versions", { name: "As filed" });
  replace(ann, "First", "Second");
  await page.getByRole("link", { name: "History" }).click();
  await page.getByLabel("Version, by name").selectOption({ label: "As filed" });
  await page.locator(".past").filter({ hasText: "First" }).locator(".frame img").waitFor();
  peer.cli("exhibits", dossier, "--delete", "roof.png");
  if (FAULT) peer.cli("exhibits", dossier, "--destroy-for-ever", "roof.png");
  peer.cli("bundle", "write", dossier, `${place}/before`);
  await choose(ann, /^Versions/, "Restore this version…");
  const isTold = /exhibit/i.test(await page.getByRole("dialog").innerText());
  await page.getByRole("button", { name: "Restore", exact: true }).click();
  await until(() => textOf(ann).includes("First"), "the version is restored");
  try { peer.cli("bundle", "write", dossier, `${place}/after`); } catch ({ stderr }) { if (!isTold) return [`backups fail: ${stderr}`]; }
  return [];
}));
