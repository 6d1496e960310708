// The switch that starts Tideline at login.

import { mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { test } from "./support/office";

test("the switch starts this very peer at login, and shows only what the system has taken", async ({
  office,
}) => {
  test.skip(process.platform !== "linux", "it would change the machine's own settings");
  const [ann] = await office.found("Text.");
  const folder = join(`${ann.home}.settings`, "autostart");
  const page = await office.browse(ann);
  const toggle = page.getByRole("switch", { name: "Start Tideline when I log in" });

  mkdirSync(`${ann.home}.settings`, { recursive: true });
  writeFileSync(folder, "A file is in the way.");
  await toggle.click();
  await expect(page.getByRole("alert")).toContainText("what starts at login cannot be used");
  rmSync(folder);
  await page.reload();
  await expect(toggle).not.toBeChecked();

  await toggle.click();
  await expect.poll(() => ann.ask("autostart")).toEqual({ is_on: true });
  const entry = readFileSync(join(folder, readdirSync(folder)[0]), "utf8");
  for (const word of [ann.home, "--at-login", "--no-discovery"])
    expect(entry).toContain(`"${word}"`);
  await page.reload();
  await expect(toggle).toBeChecked();

  await toggle.click();
  await expect.poll(() => readdirSync(folder)).toEqual([]);
  await expect(toggle).not.toBeChecked();
});
