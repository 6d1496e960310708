// A lawyer suggests, and an editor answers.

import { expect, type Page } from "@playwright/test";
import type { Suggestion } from "../src/peer/types";
import type { Laptop } from "./support/laptop";
import {
  agree,
  DOCUMENT,
  downloaded,
  inputMethod,
  type Office,
  press,
  sheet,
  test,
  truth,
  visit,
} from "./support/office";

const TEXT = "The mayor took 400 pounds.\nHe is guilty.";

async function waiting(office: Office, laptop: Laptop): Promise<string[]> {
  const listed: Suggestion[] = (await office.ask(laptop, "suggestions")).listed;
  return listed.map(({ was, insert }) => `${was}>${insert}`);
}

async function keys(page: Page, all: string) {
  for (const key of all.split(" ")) await page.keyboard.press(key);
}

const card = (page: Page, words: string) => page.locator(".suggestion", { hasText: words });

test("typing suggests, beside its line, and changes the text only once it is accepted", async ({
  office,
}) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const bens = await office.open(ben);
  await press(bens, "Suggesting");
  await keys(bens, `ArrowLeft ${"Backspace ".repeat(6).trim()}`);
  await bens.keyboard.type("chargedd");
  await keys(bens, "Backspace Control+ArrowLeft");
  await bens.keyboard.type("not ");
  await expect.poll(() => waiting(office, ann)).toEqual(["guilty>not charged"]);

  await keys(bens, `Control+Home ${"ArrowRight ".repeat(10).trim()}`);
  const method = await inputMethod(bens);
  await method.compose("pr");
  await method.commit("prétendument ");
  await keys(bens, "Control+End Enter");
  await bens.keyboard.type("He denies it.");
  await keys(bens, "Control+Home Control+Shift+ArrowRight Control+b");
  const all = ["The>The", ">prétendument ", "guilty>not charged", ">\nHe denies it."];
  await expect.poll(() => waiting(office, ann)).toEqual(all);
  await keys(bens, "Control+z");
  await expect.poll(() => waiting(office, ann)).toEqual(all.slice(1));
  await expect(sheet(bens).locator(".struck")).toHaveText("guilty");

  expect(await office.text(ann)).toBe(TEXT);
  expect(await office.ask(ann, "search?words=denies")).toEqual([]);
  await expect((await office.browse(ann)).getByText("3 suggestions")).toBeVisible();
  const anns = await office.open(ann);
  await expect(card(anns, "not charged")).toContainText("Ben");
  await press(anns, "File");
  expect((await downloaded(anns, "Export as plain text")).toString()).toBe(TEXT);
  await expect(anns.getByText("3 suggestions that nobody has accepted")).toBeVisible();
  await visit(anns, "What changed");
  await expect(anns.getByText("Ben suggests: Replace guilty with not charged")).toBeVisible();
  await anns.getByRole("link", { name: "suggests" }).first().click();
  const topOf = async (selector: string) => (await anns.locator(selector).boundingBox())!.y;
  await expect
    .poll(async () => Math.abs((await topOf(".in-hand")) - (await topOf(".added >> nth=0"))))
    .toBeLessThan(12);

  await card(anns, "prétendument").getByRole("button", { name: "Reject" }).click();
  await expect(anns.getByText("2 suggestions", { exact: true })).toBeVisible();
  await press(anns, "Answer all");
  await press(anns, "Accept all…");
  await agree(anns, "Accept all");
  const accepted = "The mayor took 400 pounds.\nHe is not charged.\nHe denies it.";
  await expect.poll(() => office.text(ben)).toBe(accepted);
  await expect(sheet(bens).locator(".added, .struck")).toHaveCount(0);
});

async function acceptAll(office: Office, laptop: Laptop) {
  const listed: Suggestion[] = (await office.ask(laptop, "suggestions")).listed;
  await office.ask(laptop, "answers", { suggestions: listed.map(({ op }) => op), accept: true });
}

test("a colleague's typing leaves the cursor in its suggestion, which stays on its own clause", async ({
  office,
}) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const page = await office.open(ann);
  const edit = (at: number, length: number, insert: string) =>
    office.ask(ben, "edit", { document: DOCUMENT, at, delete: length, insert });
  await press(page, "Suggesting");
  await page.keyboard.insertText(" So");
  await expect.poll(() => waiting(office, ann)).toEqual(["> So"]);
  await edit(0, 0, "A");
  await expect(sheet(page)).toContainText("AThe");
  await page.keyboard.insertText(" they");
  await expect.poll(() => waiting(office, ann)).toEqual(["> So they"]);

  let release!: () => void;
  const held = new Promise<void>((done) => (release = done));
  await page.route("**/suggestions", (route) => held.then(() => route.continue()));
  await page.keyboard.insertText(" say");
  await edit(TEXT.indexOf("\n") + 1, "\nHe is guilty.".length, "");
  await expect(sheet(page)).not.toContainText("guilty");
  await page.keyboard.insertText(".");
  release();
  await expect.poll(() => waiting(office, ann)).toEqual(["> So they say."]);
  expect((await office.ask(ann, "suggestions")).listed[0].is_outdated).toBe(true);
});

test("once an earlier wording is accepted, only the rest is suggested", async ({ office }) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const page = await office.open(ann);
  await press(page, "Suggesting");
  await keys(page, "ArrowLeft Control+Shift+ArrowLeft");
  await page.keyboard.insertText("not");
  await expect.poll(() => waiting(office, ben)).toEqual(["guilty>not"]);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await page.keyboard.insertText(" yet");
  await expect.poll(() => waiting(office, ann)).toEqual(["guilty>not yet"]);
  await acceptAll(office, ben);
  await office.sync(ben, ann);
  await expect.poll(() => waiting(office, ann)).toEqual(["> yet"]);
  await page.keyboard.insertText(" charged");
  await expect.poll(() => waiting(office, ann)).toEqual(["> yet charged"]);
  await acceptAll(office, ann);
  expect(await office.text(ann)).toBe(TEXT.replace("guilty", "not yet charged"));
});

test("suggested clauses and rows come out as they would have in Editing", async ({ office }) => {
  const [ann] = await office.found("Rent");
  const page = await office.open(ann);
  await press(page, "Numbered list");
  await keys(page, "Enter Tab");
  await page.keyboard.type("Monthly\n\nTerm\n\n");
  await press(page, /^Insert/);
  await press(page, "Table");
  const table = "\t\t\n".repeat(3);
  await expect.poll(() => office.text(ann)).toBe(`Rent\nMonthly\nTerm\n${table}`);
  await press(page, "Suggesting");
  await keys(page, "Tab ".repeat(9).trim());
  await keys(page, "a Tab b Tab c");
  await keys(page, "Control+Home ArrowDown ArrowDown Home");
  await page.keyboard.type("Deposit\n");
  await expect.poll(() => waiting(office, ann)).toEqual([">Deposit\n", ">\na\tb\tc"]);
  await acceptAll(office, ann);
  await page.reload();
  const read = (lines: HTMLElement[]) =>
    lines.map((it) => `${it.dataset.label} ${it.textContent}`).join(" | ");
  await expect
    .poll(() => sheet(page).locator(".cm-line[data-label]").evaluateAll(read))
    .toBe("1. Rent | (a) Monthly | 2. Deposit | 3. Term");
  expect(await office.text(ann)).toBe(`Rent\nMonthly\nDeposit\nTerm\n${table}a\tb\tc\n`);
});

test("a suggestion outlasts a stopped peer, and opposite answers are put to a choice", async ({
  office,
}) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const page = await office.open(ann);
  await press(page, "Suggesting");
  await ann.kill();
  await page.keyboard.type(" Allegedly.");
  await expect(truth(page)).toContainText("1 suggestion not saved, but kept in this browser");
  await page.goto("about:blank");
  await ann.up();
  await page.goto(`${ann.origin}/#token=${ann.token}`);
  await page.locator(".cards a").first().click();
  await expect.poll(() => waiting(office, ann)).toEqual(["> Allegedly."]);

  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  const [{ op }] = (await office.ask(ben, `suggestions?document=${DOCUMENT}`)).listed;
  await office.ask(ben, "answers", { suggestions: [op], accept: true });
  await press(page, "Withdraw");
  await expect.poll(() => waiting(office, ann)).toEqual([]);
  await office.sync(ben, ann);
  await expect(page.getByText("accepted on one computer and rejected on another")).toBeVisible();
  await page
    .getByRole("group", { name: "As you had it" })
    .getByRole("button", { name: "Use this" })
    .click();
  await expect.poll(() => office.text(ben)).toBe(TEXT);
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});
