import { expect } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { dialog, DOCUMENT, press, sheet, test, visit } from "./support/office";

test("a named version reads alike on every laptop, and can be compared and restored", async ({
  office,
}) => {
  const [ann, ben] = await office.found("The pier sold for $4.2m.", { Ben: "editor" });
  // Ben holds his own edit before Ann's version, so no count of edits gives him what she saw.
  await ann.kill();
  await office.insert(ben, 0, "Draft. ");
  await ben.kill();
  await ann.up();
  const anns = await office.open(ann);
  await anns.getByRole("link", { name: "History" }).click();
  await press(anns, "Versions: name or restore one");
  await anns.getByRole("button", { name: "Name the latest version…" }).click();
  await dialog(anns).getByLabel("Name").fill("As filed");
  await press(anns, "Name it");
  await expect(anns.getByLabel("Version, by name")).toContainText("As filed");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 19, delete: 3, insert: "2.4" });
  await ben.up();
  await office.sync(ben, ann);

  const bens = await office.open(ben);
  await bens.getByRole("link", { name: "History" }).click();
  await press(bens, "Compare");
  await bens.getByLabel("From, by name").selectOption("As filed");
  await expect(bens.locator("ins")).toHaveText(["Draft. ", "$2.4m"]);
  await expect(bens.locator("del")).toHaveText(["$4.2m"]);
  await press(bens, "Compare");
  await bens.getByLabel("Version, by name").selectOption("As filed");
  await press(bens, "Versions: name or restore one");
  await bens.getByRole("button", { name: "Restore this version…" }).click();
  await press(bens, "Restore");
  await expect.poll(() => office.text(ben)).toBe("The pier sold for $4.2m.");
});

test("people reword their own comments, and nobody else's, and are offered whom to mention", async ({
  office,
}) => {
  const [ann, ben] = await office.found("The pier was sold.", { Ben: "editor" });
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 4, to: 8, text: "Which peer?" };
  const { op } = await office.ask(ann, "comments", { comment });
  const page = await office.open(ann);
  await press(page, /^Comments/);
  await press(page, "Edit");
  await page.getByLabel("Your change").fill("Which pier, @b");
  await page.getByRole("group", { name: "Mention" }).getByRole("button", { name: "Ben" }).click();
  await press(page, "Change");
  await expect(page.locator(".remark")).toContainText("edited");
  await expect(page.locator(".remark b")).toHaveText("@Ben");

  await office.sync(ben, ann);
  const { documents } = await office.ask(ben, "unread");
  expect(documents[0].remarks).toMatchObject([{ text: "Which pier, @Ben ", mentions_you: true }]);
  const reword = { remark: op, text: "I agree." };
  await expect(office.ask(ben, "comments", { reword })).rejects.toThrow(/no comment of yours/);
});

test("documents are in natural order, search and the filter forgive accents, and colours agree", async ({
  office,
}) => {
  const [ann, zoe] = await office.found("They met at the Café Müller.", {
    Zoë: "editor",
    Cat: "reader",
  });
  for (const name of ["Annex 10", "annex 2 (CAFE)"])
    await office.ask(ann, "filing", { make: { name, text: "" } });
  const [page, zoes] = [await office.open(ann), await office.open(zoe)];
  const links = page.getByRole("list", { name: "Documents" }).getByRole("link");
  await expect(links).toHaveText(["annex 2 (CAFE)", "Annex 10", DOCUMENT]);

  await visit(page, "Search");
  await page.getByRole("searchbox").fill("cafè");
  await expect(page.locator(".hits li")).toHaveText([/annex 2/, /Café Müller/]);

  await Promise.all([visit(page, "People"), visit(zoes, "People")]);
  const [here, there] = [page, zoes].map((it) => it.locator(".rows .avatar"));
  await Promise.all([expect(here).toHaveCount(3), expect(there).toHaveCount(3)]);
  const tints = (avatars: Element[]) => avatars.map(({ className }) => className);
  expect(await there.evaluateAll(tints)).toEqual(await here.evaluateAll(tints));
  expect(new Set(await here.evaluateAll(tints)).size).toBe(3);
  await page.getByLabel("Filter").fill("zoe");
  await expect(page.getByRole("list", { name: "People" }).getByRole("listitem")).toHaveText([
    /Zoë/,
  ]);
});

test("documents are filed in folders by their names, and any one is a few keys away", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  const page = await office.open(ann);
  const names = ["Minutes 3/4/2026", "Pleadings/Défence", "Pleadings/Old/Claim"];
  names.push(...Array.from({ length: 40 }, (_, number) => `Letters/${number}`));
  const documents = Object.fromEntries(names.map((name) => [name, `This is ${name}.`]));
  await office.ask(ben, "import", { documents });
  await office.sync(ben, ann);
  const list = page.getByRole("list", { name: "Documents", exact: true });
  const pleadings = list.getByRole("button", { name: "Pleadings" });
  await expect(pleadings).toHaveClass(/unread/);
  await expect(list.getByRole("link")).toHaveText([DOCUMENT, "Minutes 3/4/2026"]);

  await page.keyboard.press("Control+o");
  await page.keyboard.type("defence plea");
  await expect(page.getByRole("option")).toHaveText(["Pleadings/Défence"]);
  await page.keyboard.press("Enter");
  await expect(sheet(page)).toHaveText("This is Pleadings/Défence.");
  await expect(list.locator("[aria-current=page]")).toHaveText("Défence");
  await press(page, "Old");
  await expect(list.getByRole("link", { name: "Claim" })).toBeVisible();
});

test("find and replace take a backslash as it is, and leave raised digits alone", async ({
  office,
}) => {
  const [ann] = await office.found("2 of 10² are in C:\\new");
  const page = await office.open(ann);
  await page.keyboard.press("Control+f");
  for (const [Find, Replace] of [
    ["2", "3"],
    ["C:\\new", "D:\\tenants"],
  ]) {
    for (const [name, text] of Object.entries({ Find, Replace }))
      await page.getByRole("textbox", { name, exact: true }).fill(text);
    await page.getByRole("button", { name: "replace all" }).click();
  }
  await expect.poll(() => office.text(ann)).toBe("3 of 10² are in D:\\tenants");
});

test("find counts its matches, whichever quotation marks, spaces and accents they have", async ({
  office,
}) => {
  const [ann] = await office.found(
    "The Tenant’s\u00a0caf\u00e9, the Ten\u00adant's cafe\u0301, the Tenants café.",
  );
  const page = await office.open(ann);
  await page.getByRole("button", { name: "Outline" }).click();
  await page.keyboard.press("Control+f");
  const [box, tally] = [page.locator("input[name=search]"), page.locator(".cm-search output")];
  await expect(box).toBeFocused();
  await box.pressSequentially("Landlord");
  await expect(tally).toHaveText("Not found");
  await box.clear();
  await box.pressSequentially("Tenant's café");
  await expect(tally).toHaveText("2 results");
  await box.press("Enter");
  await expect(tally).toHaveText("1 of 2 results");
  await box.press("Shift+Enter");
  await expect(tally).toHaveText("2 of 2 results");
  await page.locator("input[name=replace]").pressSequentially("shop");
  await page.getByRole("button", { name: "replace all" }).click();
  await expect.poll(() => office.text(ann)).toBe("The shop, the shop, the Tenants café.");
  await expect(tally).toHaveText("Not found");
});

test("words that replace a link's keep the link", async ({ office }) => {
  const [ann] = await office.found(
    fromMarkdown("See [the scheme](https://example.org/) or the scheme."),
  );
  const page = await office.open(ann);
  await page.keyboard.press("Control+f");
  await page.locator("input[name=search]").pressSequentially("the scheme");
  await page.locator("input[name=replace]").pressSequentially("our plan");
  await page.getByRole("button", { name: "replace all" }).click();
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["See <https://example.org/>our plan</> or our plan."]);
});

test("replace all says what it passes over, and the key that undoes it works at once", async ({
  office,
}) => {
  const [ann] = await office.found("A cafe and a café.");
  const page = await office.open(ann);
  await page.keyboard.press("Control+f");
  await page.locator("input[name=search]").pressSequentially("cafe");
  await page.locator("input[name=replace]").pressSequentially("shop");
  await page.getByRole("button", { name: "replace all" }).click();
  await expect.poll(() => office.text(ann)).toBe("A shop and a café.");
  await expect(page.getByText("Not replaced: 1 result")).toBeVisible();
  await page.keyboard.press("Control+z");
  await expect.poll(() => office.text(ann)).toBe("A cafe and a café.");
  await expect(page.locator("input[name=replace]")).toHaveValue("shop");
});
