// What waits for a person: collisions to settle, and excluded work to restore or dismiss.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import {
  agree,
  dialog,
  DOCUMENT,
  downloaded,
  manage,
  type Office,
  press,
  sheet,
  test,
  visit,
} from "./support/office";

const panel = (page: Page) => page.getByRole("complementary", { name: "Collisions" });
const use = (page: Page, wording: string) =>
  panel(page).getByRole("group").filter({ hasText: wording }).getByRole("button").click();
const outlined = async (page: Page) => (await page.locator(".collided").allTextContents()).join("");

/** Offline, Ann types 500 over the 400, and Ben rubs it out and types 900. Then they sync. */
async function collide(office: Office) {
  const [ann, ben] = await office.found("It cost 400 pounds.", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await ann.disconnect();
  for (const page of [anns, bens])
    for (const _ of " pounds.") await page.keyboard.press("ArrowLeft");
  for (const _ of "400") await anns.keyboard.press("Shift+ArrowLeft");
  await anns.keyboard.type("500");
  for (const _ of "400") await bens.keyboard.press("Backspace");
  await bens.keyboard.type("900");
  await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
  await expect.poll(() => office.text(ben)).toBe("It cost 900 pounds.");
  await office.sync(ann, ben);
  for (const page of [anns, bens]) await expect(panel(page)).toBeVisible();
  return { ann, ben, anns, bens };
}

test("concurrent replacements are marked for both, and one step settles them", async ({
  office,
}) => {
  const { ann, anns, bens } = await collide(office);
  for (const page of [anns, bens]) {
    await expect.poll(() => outlined(page)).toMatch(/^It cost (500900|900500) pounds.$/);
    await expect(page.getByRole("link", { name: DOCUMENT })).toContainText("to settle");
    await expect(sheet(page)).toBeFocused();
  }
  await expect(bens.getByRole("group", { name: "As Ann had it" })).toContainText("cost 500 pounds");
  await expect(bens.getByRole("group", { name: "As you had it" })).toContainText("cost 900 pounds");

  await use(bens, "500");
  await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
  for (const page of [anns, bens]) {
    await expect(panel(page)).toBeHidden();
    await expect(page.locator(".collided")).toHaveCount(0);
  }
});

for (const [change, position, keys, wording] of [
  ["changes its last digit", 11, ["Backspace", "9"], "409"],
  ["adds a nought", 11, ["0"], "4000"],
  ["drops a nought", 10, ["Backspace"], "40"],
  ["rubs it all out, and types another", 11, [...Array(3).fill("Backspace"), "7", "5"], "75"],
] as const) {
  test(`one changes a figure's first digit, and another ${change}`, async ({ office }) => {
    const [ann, ben] = await office.found("It cost 400 pounds.", { Ben: "editor" });
    const [anns, bens] = [await office.open(ann), await office.open(ben)];
    await ann.disconnect();
    const pressAt = async (page: Page, position: number, keys: readonly string[]) => {
      for (const key of ["Home", ...Array(position).fill("ArrowRight"), ...keys])
        await page.keyboard.press(key);
    };
    await pressAt(anns, 8, ["Delete", "5"]);
    await pressAt(bens, position, keys);
    await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
    await expect.poll(() => office.text(ben)).toBe(`It cost ${wording} pounds.`);
    await office.sync(ann, ben);

    await expect(bens.getByRole("group", { name: "As Ann had it" })).toContainText("cost 500 p");
    await use(bens, `cost ${wording} pounds`);
    await expect.poll(() => office.text(ann)).toBe(`It cost ${wording} pounds.`);
    await expect(panel(anns)).toBeHidden();
  });
}

test("Undo takes back a choice, and nothing else", async ({ office }) => {
  const { ann, ben, anns } = await collide(office);
  const merged = await office.text(ann);
  await use(anns, "900");
  await expect.poll(() => office.text(ben)).toBe("It cost 900 pounds.");
  await anns.keyboard.press("Control+z");
  await expect.poll(() => office.text(ben)).toBe(merged);

  await use(anns, "500");
  await expect.poll(() => office.text(ben)).toBe("It cost 500 pounds.");
  await expect(panel(anns)).toBeHidden();
});

test("a choice, its Undo and a wording of one's own keep a row, its bold and its footnote", async ({
  office,
}) => {
  const table = "|Item|Sum|\n|-|-|\n|**Rent**[^a]|400 a year|\n\n[^a]: Net.";
  const [ann, ben] = await office.found(fromMarkdown(table), { Ben: "editor" });
  const page = await office.open(ann);
  await ann.disconnect();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 8, delete: 17, insert: "" });
  await office.insert(ben, 15, "1");
  const bens = await saved(office, ben);
  await office.sync(ann, ben);
  const merged = await saved(office, ann);

  await use(page, "1400");
  await expect.poll(() => saved(office, ben)).toEqual(bens);
  await page.keyboard.press("Control+z");
  await expect.poll(() => saved(office, ben)).toEqual(merged);

  await use(page, "1400");
  await expect.poll(() => saved(office, ben)).toEqual(bens);
  await ann.disconnect();
  await office.insert(ann, 9, "Net ");
  await office.insert(ben, 16, ",");
  await office.sync(ann, ben);
  await press(page, "Edit…");
  await page.getByLabel("Your wording").fill("Gross Rent†\t900 a year");
  await press(page, "Use my wording");
  await expect
    .poll(async () => (await saved(office, ben))[1])
    .toBe("row: Gross <bold>Rent</>[1]\t900 a year");
});

test("typing in a marked sentence leaves it marked, and a wording of one's own settles it", async ({
  office,
}) => {
  const { ann, ben, anns, bens } = await collide(office);
  for (const key of ["Home", ...Array(11).fill("ArrowRight"), " "]) await anns.keyboard.press(key);
  await expect(panel(bens)).toContainText(/It cost \d00 \d00 pounds/);
  await expect(panel(bens).getByRole("group")).toHaveCount(2);

  await press(bens, "Edit…");
  await bens.getByLabel("Your wording").fill("It cost 700 pounds.");
  await press(bens, "Use my wording");
  await expect.poll(() => office.text(ann)).toBe("It cost 700 pounds.");
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});

test("a long collision is outlined, though its text arrives in many steps", async ({ office }) => {
  const [ann, ben] = await office.found("a ".repeat(300) + "end.", { Ben: "editor" });
  const page = await office.open(ben);
  await ann.disconnect();
  await office.insert(ben, 0, "Ben ");
  for (let at = 598; at > 0; at -= 2) await office.insert(ann, at, "b");
  await office.sync(ben, ann);
  await expect.poll(() => outlined(page)).toBe(await office.text(ben));
});

test("an export and a printed page warn of a collision, and leave the text as it is", async ({
  office,
}) => {
  const { ann, anns } = await collide(office);
  const merged = await office.text(ann);
  await press(anns, "File");
  await press(anns, "Export as Markdown");
  await expect(dialog(anns)).toContainText(merged);
  expect(String(await downloaded(anns, "Export anyway"))).toBe(merged);

  await anns.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await expect(anns.locator("#printed > .unsettled")).toContainText(merged);
  await expect(anns.locator("#printed > p")).toHaveText(merged);
});

test("a removal's preview and its notice quote the sentences that it leaves unwritten", async ({
  office,
}) => {
  const text = "The tenant shall repair the roof. Rent is due monthly. The rent is 400 pounds.";
  const [ann, ben, dee] = await office.found(text, { Ben: "editor", Dee: "editor" });
  const replace = async (laptop: typeof ann, old: string, insert: string) => {
    const at = (await office.text(laptop)).indexOf(old);
    return office.ask(laptop, "edit", { document: DOCUMENT, at, delete: old.length, insert });
  };
  await replace(dee, "400", "900");
  await replace(dee, "shall", "may");
  await office.sync(ben, dee);
  await replace(ben, "900", "950");
  await replace(ben, "may", "must");
  await office.sync(ben, ann);
  const [anns, bens] = [await office.open(ann), await office.open(ben)];

  await manage(anns, "Dee", "Remove as of a moment…");
  await dialog(anns).getByRole("radio").last().check();
  await expect(dialog(anns)).toContainText(/2 sentences will read.*(950400|400950) pounds/);
  await agree(anns, "Remove");

  await expect(bens.locator(".notice")).toContainText(/2 sentences came out.*(950400|400950)/);
  await expect(panel(bens).getByRole("group")).toHaveCount(4);
  await use(bens, "is 950 pounds");
  await use(bens, "tenant must repair");
  await expect.poll(() => office.text(ann)).toBe(text.replace("shall", "must").replace("40", "95"));
});

test("opposite choices made offline are put to both again", async ({ office }) => {
  const { ann, ben, anns, bens } = await collide(office);
  await ann.disconnect();
  await use(anns, "900");
  await use(bens, "500");
  for (const page of [anns, bens]) await expect(panel(page)).toBeHidden();
  await office.sync(ann, ben);

  await expect(panel(bens)).toContainText("It now reads");
  await use(anns, "500");
  await expect(sheet(bens)).toHaveText("It cost 500 pounds.");
  await expect(panel(bens)).toBeHidden();
});

test("an excluded replacement is restored whole, and the count of passages falls", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("It cost 400 pounds.", {
    Ben: "editor",
    Dee: "editor",
  });
  const page = await office.open(ben);
  await ann.disconnect();
  await office.ask(dee, "edit", { document: DOCUMENT, at: 8, delete: 3, insert: "900" });
  for (const [at, letter] of [..."Hm. "].entries()) await office.insert(dee, at, letter);
  await office.sync(ben, dee);
  await office.ask(ann, "revoke", { who: dee.key });
  await office.sync(ben, ann);

  const link = page.getByRole("link", { name: "Excluded work" });
  await expect(link).toHaveText("Excluded work 2 passages");
  await visit(page, "Read what went");
  await expect(page.locator(".card").last()).toContainText(/replaced this.*cost 400900 pounds/);
  await press(page, "Restore");
  await expect.poll(() => office.text(ann)).toBe("It cost 900 pounds.");
  await expect(link).toHaveText("Excluded work 1 passage");
  await expect(page.locator(".card")).toHaveCount(1);

  await press(page, "Dismiss");
  await expect(link).toHaveText("Excluded work");
  await page.reload();
  await page.getByText("1 passage dismissed").click();
  await press(page, "Restore");
  await expect.poll(() => office.text(ann)).toBe("Hm. It cost 900 pounds.");
});

test("an edit that was still waiting in the page collides with a colleague's", async ({
  office,
}) => {
  const [ann, ben] = await office.found("It cost 400", { Ben: "editor" });
  const page = await office.open(ben);
  await page.route("**/api/identity", (route) => route.abort());
  await ben.kill();
  for (const _ of "400") await page.keyboard.press("Backspace");
  await page.keyboard.type("900");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 8, delete: 3, insert: "500" });
  await ben.up();
  await office.sync(ben, ann);
  await page.unrouteAll();

  await expect.poll(() => office.text(ann)).toMatch(/^It cost (500900|900500)$/);
  await expect(page.getByRole("group", { name: "As Ann had it" })).toContainText("It cost 500");
  await expect.poll(async () => (await office.ask(ann, "collisions")).total).toBe(1);
});

test("a document's collisions stay on screen when they cannot be read, and that is said", async ({
  office,
}) => {
  const { anns } = await collide(office);
  const json = { kind: "unexpected", cause: "the disk failed", hint: "" };
  await anns.route(/\/collisions\?document=/, (route) => route.fulfill({ status: 500, json }));
  await anns.reload();
  await expect(anns.getByText(/may be out of date. The disk failed/)).toBeVisible();
  await expect(panel(anns)).toContainText("1 sentence that nobody wrote");
});
