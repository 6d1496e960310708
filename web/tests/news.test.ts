import { expect } from "@playwright/test";
import { DOCUMENT, press, sheet, test, visit } from "./support/office";

test("the first page shows what is new as it arrives, most urgent first, and leads to it", async ({
  office,
}) => {
  const [ann, ben] = await office.found("The pier was sold.", { Ben: "editor" });
  const { dossier: other } = await ann.ask("dossiers", { name: "Airport lease" });
  const make = { name: "Défence", text: "We deny it." };
  await ann.ask(`dossiers/${other}/filing`, { make });
  const page = await office.browse(ann);
  const cards = page.getByRole("list", { name: "Dossiers" }).getByRole("listitem");
  await expect(page.getByText("nothing waits for you")).toBeVisible();
  await expect(cards).toHaveText([/^Airport/, /^The harbour/]);

  const [{ id: document }] = await office.ask(ben, "documents");
  const comment = { document, operations: 1e9, from: 4, to: 8, text: "Which pier, @Ann?" };
  await office.ask(ben, "comments", { comment });
  await expect(cards).toHaveText([/^The harbour.*1 mention.*Which pier.*by Ben/, /^Airport/]);
  await page.getByLabel("Filter the dossiers").fill("MENTION");
  await expect(cards).toHaveCount(1);
  await press(page, /^1 mention/);
  await expect(page.locator(".remark")).toContainText("Which pier");

  await visit(page, "All dossiers");
  await press(page, /^1 unread/);
  await press(page, /^Mark .*as read/);
  await expect(page.getByText(DOCUMENT)).toHaveCount(1);
  await visit(page, "All dossiers");
  await expect(page.getByText("nothing waits for you")).toBeVisible();

  await page.keyboard.press("Control+o");
  await page.getByLabel("Part of a name").fill("airport defence");
  await page.keyboard.press("Enter");
  await expect(sheet(page)).toHaveText("We deny it.");
});
