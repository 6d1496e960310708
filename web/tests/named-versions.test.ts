// Named versions in History: making evidence of one, and taking its name away.

import { execFileSync } from "node:child_process";
import { expect } from "@playwright/test";
import { type Laptop, TIDELINE } from "./support/laptop";
import { DOCUMENT, dialog, press, sheet, test, visit } from "./support/office";

test("evidence is of the named version on screen, whose name goes only when that is confirmed", async ({
  office,
}) => {
  const [ann] = await office.found("The defendant denies it.");
  await office.ask(ann, "versions", { name: "As served" });
  const served = await office.ask(ann, "status");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 14, delete: 6, insert: "ADMITS" });
  const page = await office.open(ann);
  await expect(sheet(page)).toContainText("ADMITS");
  await visit(page, "History");
  await press(page, "Compare");
  await page.getByLabel("From, by name").selectOption({ label: "As served" });

  await press(page, "Evidence…");
  await expect(dialog(page)).toContainText("will be of the version “As served”");
  const arrival = page.waitForEvent("download");
  await press(page, "Save the evidence file");
  const file = await arrival;
  expect(file.suggestedFilename()).toContain("As-served");
  await expect(dialog(page)).toContainText("Saved and checked: “As served”");
  await expect(dialog(page)).not.toContainText("beyond the version");
  const stranger = ["--home", `${office.folder}/stranger`, "--json", "verify", await file.path()];
  expect(JSON.parse(String(execFileSync(TIDELINE, stranger)))).toMatchObject({
    digest: served.digest,
    versions: [{ name: "As served", others: 0 }],
  });
  await press(page, "Done");

  await page.getByLabel("To, by name").selectOption({ label: "As served" });
  await press(page, /^Versions/);
  await press(page, "Remove its name");
  await expect(dialog(page)).toContainText("Everyone will lose the name “As served”");
  expect(await office.ask(ann, "versions")).toHaveLength(1);
  await press(page, "Remove the name");
  await expect.poll(() => office.ask(ann, "versions")).toEqual([]);
});

test("a named version keeps its documents, their names and their pictures", async ({
  office,
  page: blank,
}) => {
  const [ann, dee] = await office.found("The claim is denied.", { Dee: "editor" });
  const make = async (by: Laptop, name: string, text: string, formats?: object) =>
    (await office.ask(by, "filing", { make: { name, text, formats } })).op as string;
  const photo = `${office.folder}/roof.png`;
  await blank.screenshot({ path: photo, clip: { x: 0, y: 0, width: 40, height: 40 } });
  const attach = ["--home", `${office.folder}/Dee`, "--json", "attach", office.dossier, photo];
  const { op, exhibit } = JSON.parse(String(execFileSync(TIDELINE, attach)));
  await make(dee, "Statement", "I saw the lorry leave.");
  await office.sync(ann, dee);
  await office.ask(ann, `exhibits/${exhibit}/fetch`, {});
  const survey = await make(ann, "Draft survey", "The roof", {
    values: [`picture ${exhibit}`],
    spans: [{ attribute: "paragraph", from: 0, to: 1, value: 0 }],
  });
  await office.ask(ann, "versions", { name: "As filed" });
  await office.ask(ann, "filing", { delete: { document: survey } });
  await office.ask(ann, "versions", { name: "As amended" });
  await office.ask(ann, "filing", { recover: { document: survey } });
  await office.ask(ann, "filing", { rename: { document: survey, name: "Survey" } });
  const revoke = ["revoke", office.dossier, dee.key, "--since", op, "--yes"];
  execFileSync(TIDELINE, ["--home", `${office.folder}/Ann`, ...revoke], { stdio: "pipe" });

  const page = await office.open(ann);
  await visit(page, "Survey");
  await expect(sheet(page)).toContainText("The roof");
  await visit(page, "History");
  await page.getByLabel("Version, by name").selectOption({ label: "As amended" });
  await expect(page.getByRole("main")).toContainText("had been deleted");
  await page.getByLabel("Version, by name").selectOption({ label: "As filed" });
  await expect(page.getByRole("main")).not.toContainText("had been deleted");
  await expect(page.getByRole("main")).toContainText("called “Draft survey”");
  await expect(sheet(page).locator("img[src]")).toHaveJSProperty("naturalWidth", 40);
  await press(page, "Statement");
  await expect(sheet(page)).toHaveText("I saw the lorry leave.");
});

test("restoring first shows what has arrived since the history was opened", async ({ office }) => {
  const [ann] = await office.found("Rent is due.");
  await office.ask(ann, "versions", { name: "As filed" });
  await office.insert(ann, 0, "No pets. ");
  const page = await office.open(ann);
  await visit(page, "History");
  await page.getByLabel("Version, by name").selectOption({ label: "As filed" });
  await expect(sheet(page)).toHaveText("Rent is due.");
  await office.insert(ann, 0, "No smoking. ");
  await press(page, /^Versions/);
  await press(page, "Restore this version…");
  await expect(dialog(page)).toContainText("No smoking.");

  await office.insert(ann, 0, "No music. ");
  await press(page, "Restore");
  await expect(dialog(page)).toContainText("No music.");
  expect(await office.text(ann)).toContain("No music.");
  await press(page, "Restore");
  await expect.poll(() => office.text(ann)).toBe("Rent is due.");
});

test("evidence is of the version that has just been named", async ({ office }) => {
  const [ann] = await office.found("The defendant denies it.");
  const page = await office.open(ann);
  await visit(page, "History");
  await press(page, /^Versions/);
  await press(page, "Name the latest version…");
  await dialog(page).getByLabel("Name").fill("As filed");
  await press(page, "Name it");
  await expect(dialog(page)).toBeHidden();
  for (let visits = 0; visits < 2; visits++) {
    await press(page, "Evidence…");
    await expect(dialog(page)).toContainText("will be of the version “As filed”");
    await page.reload();
  }
});

test("a version is printed with a warning of its own collisions, though those are settled since", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Pay 400 now.", { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 4, delete: 3, insert: "500" });
  await office.ask(ben, "edit", { document: DOCUMENT, at: 4, delete: 3, insert: "900" });
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await visit(page, "What changed");
  // Each part of the figure is credited to its own author.
  await expect(page.locator(".credit").last()).toContainText(
    /“500” by Ann.*“900” by Ben|“900” by Ben.*“500” by Ann/,
  );

  const merged = await office.text(ann);
  await office.ask(ann, "versions", { name: "As merged" });
  const [{ id: collision }] = (await office.ask(ann, "collisions")).listed;
  await office.ask(ann, "choose", { collision, wording: 0 });
  await visit(page, DOCUMENT);
  await visit(page, "History");
  await page.getByLabel("Version, by name").selectOption({ label: "As merged" });
  await expect(sheet(page)).toHaveText(merged);
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await expect(page.locator("#printed > .unsettled")).toContainText(merged);
});
