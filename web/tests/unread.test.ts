import { expect, type Page } from "@playwright/test";
import { DOCUMENT, press, test, visit } from "./support/office";

const card = (page: Page, name: string) => page.getByRole("article", { name });
const dots = (page: Page) => page.locator("nav .unread");

test("a returning laptop is shown each change, by whom and in context, until it is marked read", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("The pier sold for $4.2m in March.", {
    Ben: "editor",
    Dee: "editor",
  });
  await office.insert(dee, 33, " The mayor knew.");
  await office.sync(dee, ann);
  await office.sync(ben, ann);
  const page = await office.open(ben);
  await visit(page, "What changed");
  await expect(card(page, DOCUMENT)).toContainText("It is new to you.");
  await press(page, "Mark as read");
  await expect(page.getByText("Nothing has changed since you last looked.")).toBeVisible();

  // Ben's own typing is no news to him.
  await office.insert(ben, 0, "Draft. ");
  await office.sync(ben, ann);
  await ben.kill();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 26, delete: 3, insert: "2.4" });
  await office.ask(ann, "filing", { make: { name: "Timeline", text: "March." } });
  const [{ id: document }] = await office.ask(ann, "documents");
  const text = "@ben, is this the figure in the deed?";
  await office.ask(ann, "comments", {
    comment: { document, operations: 1e9, from: 4, to: 8, text },
  });
  const [{ op: since }] = await office.ask(ann, `stints/${dee.key}`);
  await office.ask(ann, "revoke", { who: dee.key, since });
  await ben.up();
  await office.sync(ben, ann);

  await expect(dots(page)).toHaveCount(2);
  await press(page, "Show it");
  const story = card(page, DOCUMENT);
  await expect(story.locator("ins")).toHaveText(["2.4"]);
  await expect(story.locator("del")).toHaveText(["4.2", " The mayor knew."]);
  await expect(story).toContainText("Some work by Dee no longer counts.");
  await expect(story).toContainText(`Ann mentioned you: ${text}`);

  // What arrives while the page is being read is not marked as read with the rest.
  await office.insert(ann, 0, "Urgent: ");
  await office.sync(ben, ann);
  await story.getByRole("button", { name: "Mark as read" }).click();
  await expect(story.locator("ins")).toHaveText(["Urgent: "]);
  await expect(card(page, "Timeline")).toContainText("It is new to you.");
  await press(page, "Mark all as read");
  await expect(dots(page)).toHaveCount(0);
});
