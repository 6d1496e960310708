// A list that stops at a limit, or cannot be read, says so.

import { expect } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { agree, dialog, press, sheet, test, visit } from "./support/office";

const FAILURE = { status: 500, json: { kind: "unexpected", cause: "the disk failed", hint: "" } };

test("the link dialog counts the exhibits that it does not list, and keeps a link to one", async ({
  office,
}) => {
  const [ann] = await office.found("The lease");
  const { exhibit } = await office.ask(ann, "attach?name=lease.txt", new Blob(["Lease."]));
  const page = await office.open(ann);
  // The real one comes after a thousand others, which would take long to attach.
  const { exhibits } = await office.ask(ann, "exhibits");
  const others = Array.from({ length: 1001 }, (_, nth) => ({ ...exhibits[0], id: `${nth}` }));
  const json = { exhibits: [...others, ...exhibits], keeps_all: false };
  await page.route(/\/exhibits(\?|$)/, (route) => route.fulfill({ json }));
  for (const key of ["Shift+Home", "Control+k"]) await page.keyboard.press(key);
  await expect(dialog(page)).toContainText("Not listed: 2 more exhibits");
  await page.getByLabel("Address").fill(`#/${office.dossier}/exhibits/${exhibit}`);
  await agree(page, "Apply");
  await expect(sheet(page).locator(".link")).toHaveText("The lease");

  await page.keyboard.press("Control+k");
  await expect(dialog(page).getByRole("combobox")).toHaveValue(exhibit);
  await agree(page, "Apply");
  await page.route(/\/exhibits(\?|$)/, (route) => route.fulfill(FAILURE));
  await page.keyboard.press("Control+k");
  await expect(dialog(page)).toContainText("The exhibits could not be listed");
  await agree(page, "Apply");
  await expect(sheet(page).locator(".link")).toHaveText("The lease");
});

test("the outline and Go to count what they leave out", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown("# Part\n".repeat(1003)));
  const page = await office.open(ann);
  await press(page, "Outline");
  await expect(page.getByText("Not listed: 3 more headings")).toBeVisible();
  const names = Array.from({ length: 14 }, (_, nth) => [`Letter ${nth}`, "Sir."]);
  await office.ask(ann, "import", { documents: Object.fromEntries(names) });
  await page.keyboard.press("Control+o");
  await page.getByLabel("Part of a name").fill("letter");
  await expect(dialog(page)).toContainText("And 2 more");
});

test("a list that cannot be read does not pass for an empty one", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  await page.route(/\/(requests|charters)$/, (route) => route.fulfill(FAILURE));
  await visit(page, "People");
  await expect(page.getByText("Whether anyone is waiting to join is not known")).toBeVisible();
  await expect(page.getByText("The disk failed.", { exact: true })).toBeVisible();
  await page.route(/\/comments\?/, (route) => route.fulfill(FAILURE));
  await page.reload();
  await expect(page.getByText("may be out of date")).toBeVisible();
});
