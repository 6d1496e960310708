// The backup that runs by itself, from choosing its folder to restoring it on a new computer.

import { mkdirSync, renameSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { agree, dialog, press, sheet, test } from "./support/office";

const PASSPHRASE = "four unrelated plain words";

test("a backup shows its age and its failures, and a new computer restores it", async ({
  office,
}) => {
  const [ann] = await office.found("Nobody else has this.");
  const [stick, away] = ["Stick", "away"].map((name) => join(office.folder, name));
  mkdirSync(stick);
  const page = await office.browse(ann);
  const section = page.getByRole("region", { name: "Backup" });
  await expect(section).toContainText("first set a passphrase");
  const { phrase } = await ann.ask("seal", { passphrase: PASSPHRASE });
  await ann.ask("seal/assure", "phrase_is_written");

  await press(page, "Choose a folder…");
  await page.getByLabel("Folder").first().fill(office.folder);
  await press(page, "Stick ›");
  await agree(page, "Back up here");
  await expect(section).toContainText("Backed up just now.");

  renameSync(stick, away);
  await press(page, "Back up now");
  await expect(section).toContainText(/The last attempt failed: the folder .* is not there/);
  await ann.kill();

  const fresh = await office.laptop("New");
  const welcome = await office.browse(fresh);
  await press(welcome, "Restore a backup…");
  await welcome.getByLabel("Recovery phrase").fill(phrase);
  for (const label of ["New passphrase", "The same again"])
    await welcome.getByLabel(label).fill(PASSPHRASE);
  await welcome.getByLabel("Folder").first().fill(office.folder);
  await press(welcome, "Restore");
  await expect(dialog(welcome)).toContainText("has no backup of the key");
  await press(welcome, "away ›");
  await press(welcome, "Restore");

  await expect(welcome.getByRole("heading", { name: "Tideline is locked" })).toBeVisible();
  await welcome.getByLabel("Passphrase").fill(PASSPHRASE);
  await press(welcome, "Unlock");
  await expect(welcome.getByRole("heading", { name: "Hello, Ann" })).toBeVisible();
  await expect(welcome.getByRole("region", { name: "Backup" })).toContainText(
    "Backed up just now.",
  );
  await welcome.locator(".cards a").first().click();
  await expect(sheet(welcome)).toHaveText("Nobody else has this.");
});

test("a backup that has failed for a day is shown inside a dossier too", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  const failing = { ...(await ann.ask("backup")), is_overdue: true, age_s: 3 * 86_400 };
  await page.route("**/api/backup", (route) => route.fulfill({ json: failing }));
  await page.reload();
  await expect(page.getByText("Your backup is failing. Backed up 3 days ago.")).toBeVisible();
});
