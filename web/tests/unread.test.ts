import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { expect, type Page } from "@playwright/test";
import { fromHtml } from "../src/import/html";
import { TIDELINE } from "./support/laptop";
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
  await expect(card(page, DOCUMENT)).toContainText(
    "You have never marked it as read, so all of it is unread.",
  );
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
  await expect(story.locator("ins")).toHaveText(["$2.4m"]);
  await expect(story.locator("del")).toHaveText(["$4.2m", " The mayor knew."]);
  await expect(story).toContainText("Some work by Dee no longer counts.");
  await expect(story).toContainText(`Ann mentioned you: ${text}`);

  // What arrives while the page is being read is not marked as read with the rest.
  await office.insert(ann, 0, "Urgent: ");
  await office.sync(ben, ann);
  await story.getByRole("button", { name: "Mark as read" }).click();
  await expect(story.locator("ins")).toHaveText(["Urgent: "]);
  await expect(card(page, "Timeline")).toContainText(
    "You have never marked it as read, so all of it is unread.",
  );
  await press(page, "Mark all as read");
  await expect(dots(page)).toHaveCount(0);
});

test("a change to someone's own words is shown, though they never marked the document as read", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Notes. ", { Ben: "editor" });
  await office.insert(ben, 7, "The fee is 14,500 pounds.");
  await office.sync(ben, ann);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 19, delete: 1, insert: "7" });
  await office.sync(ben, ann);
  const page = await office.open(ben);
  await visit(page, "What changed");
  await expect(card(page, DOCUMENT)).toContainText("14,500deleted by Ann17,500written by Ann");

  const [{ id }] = await office.ask(ann, "documents");
  await office.ask(ann, "filing", { delete: { document: id } });
  await office.sync(ben, ann);
  await press(page, "Show it");
  await expect(card(page, DOCUMENT)).toContainText("Ann deleted it.");
});

test("exhibits and changes of role are news, each until it is marked as read", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("Text.", { Ben: "admin", Dee: "editor" });
  const { exhibit } = await office.ask(ben, "attach?name=Deed.txt", new Blob(["Deed"]));
  await office.ask(ben, "grant", { who: dee.key, role: "reader" });
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await visit(page, "What changed");
  const [exhibits, others] = [card(page, "Exhibits"), card(page, "People and other changes")];
  await expect(exhibits).toContainText("Ben added “Deed.txt”.");
  await exhibits.getByRole("button", { name: "Mark as read" }).click();
  await expect(exhibits).toBeHidden();
  await expect(others).toContainText(/Ben changed the role of Dee.* from editor to reader/);

  await office.ask(ben, "exhibits", { rename: { exhibit, name: "Lease.txt" } });
  await office.sync(ben, ann);
  await press(page, "Show it");
  await expect(exhibits).toContainText("Ben renamed “Deed.txt” to “Lease.txt”.");
  await press(page, "Mark all as read");
  await expect(page.getByText("Nothing has changed")).toBeVisible();
  await visit(page, "People");
  const history = page.getByRole("list", { name: "Permission history" });
  await expect(history).toContainText("Ben changed the role of Dee to reader");
  await expect(history).not.toContainText("removed");
});

test("a laptop that has heard nobody does not say that nothing has changed", async ({ office }) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  await ben.kill();
  await ann.kill();
  await ann.up();
  const page = await office.open(ann);
  await visit(page, "What changed");
  await expect(page.getByText("Nobody has been heard")).toBeVisible();
  await expect(page.getByText("Nothing has changed")).toBeHidden();
  await visit(page, "See why");
  await expect(page.getByRole("list", { name: "Other colleagues" })).toContainText("Ben");
  await visit(page, "What changed");
  await ben.up();
  await office.sync(ben, ann);
  await expect(page.getByText("Nothing has changed")).toBeVisible();
});

test("words that were typed again alike are no change, unless their formatting is", async ({
  office,
}) => {
  const [ann] = await office.found(fromHtml("<p>We <s>never</s> owed 400.</p>"));
  const [{ id }] = await office.ask(ann, "documents");
  const { operations } = await office.ask(ann, "status");
  const compare = () => office.ask(ann, `history/${id}/${operations}/1000000000`);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 14, delete: 3, insert: "900" });
  await office.ask(ann, "edit", { document: DOCUMENT, at: 14, delete: 3, insert: "400" });
  expect(await compare()).toMatchObject({ added: 0, removed: 0, hunks: [], reformatted: [] });
  await office.ask(ann, "edit", { document: DOCUMENT, at: 2, delete: 7 });
  await office.insert(ann, 2, " never ");
  const reformatted = [{ text: "never", attribute: "strike", value: "" }];
  expect(await compare()).toMatchObject({ hunks: [], reformatted });
  expect((await office.ask(ann, `history/${id}/${operations}/${operations}`)).reformatted).toEqual(
    [],
  );
});

test("a striking is shown with its author", async ({ office }) => {
  const [ann, ben] = await office.found("We never owed it.", { Ben: "editor" });
  const bens = await office.open(ben);
  await bens.keyboard.press("Control+a");
  await press(bens, /^Strike/);
  const page = await office.open(ann);
  await expect(dots(page)).toHaveCount(1);
  await visit(page, "What changed");
  await expect(card(page, DOCUMENT)).toContainText("now struck through, by Ben");
});

test("a hub that was visited counts as heard, and one that is down is told of in plain words", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  await ben.kill();
  const addresses = ["--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"];
  const process = spawn(TIDELINE, ["--home", `${office.folder}/hub`, "hub", ...addresses]);
  try {
    const { hub } = JSON.parse((await once(createInterface(process.stdout), "line"))[0]);
    await office.ask(ann, "hubs", { add: [hub] });
    await ann.disconnect();
    await office.ask(ann, "sync", {});
    const page = await office.open(ann);
    await visit(page, "What changed");
    await expect(page.getByText("Nothing has changed")).toBeVisible();
    process.kill("SIGKILL");
    await visit(page, "See why");
    await expect(page.getByText("There is trouble with the hub")).toContainText(
      "tell whoever runs it.",
    );
    await expect(page.getByText("os error")).toBeHidden();
  } finally {
    process.kill("SIGKILL");
  }
});

test("a mention comes first however many documents have changed, and a double click marks one as read", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Start.", { Ben: "editor" });
  for (let nth = 10; nth < 24; nth++)
    await office.ask(ann, "filing", { make: { name: `Memo ${nth}`, text: "Words." } });
  const { id: document } = (await office.ask(ann, "documents")).at(-1);
  await office.ask(ann, "comments", {
    comment: { document, operations: 1e9, from: 0, to: 5, text: "@ben, look" },
  });
  await office.sync(ben, ann);
  const page = await office.open(ben);
  await visit(page, "What changed");
  await expect(page.getByRole("article").first()).toContainText("Ann mentioned you");

  // The second click comes once the next card is under the pointer.
  const button = (name: string) => card(page, name).getByRole("button", { name: "Mark as read" });
  await button("Memo 10").click();
  await expect(card(page, "Memo 10")).toBeHidden();
  await expect(button("Memo 11")).toBeEnabled();
  await button("Memo 11").hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await button("Memo 12").click();
  await expect(card(page, "Memo 12")).toBeHidden();
  await expect(card(page, "Memo 11")).toBeVisible();
});
