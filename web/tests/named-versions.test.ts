// Named versions in History: making evidence of one, and taking its name away.

import { execFileSync } from "node:child_process";
import { expect } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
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
