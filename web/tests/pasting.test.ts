// What a paste or a drop does to the table or the list that it lands in.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { dragTo, test, transfer } from "./support/office";

const TABLE = "|Party|Owed|Paid|\n|-|-|-|\n|Port|100|20|";
const notice = (page: Page, words: string) => expect(page.getByText(words)).toBeVisible();

test("a paste into a cell moves no figure under another heading", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(TABLE));
  const page = await office.open(ann);
  const rows = () => expect.poll(async () => (await saved(office, ann)).slice(1));
  const pasteOver = async (word: string, carried: { text: string; html?: string }) => {
    await page.getByText(word, { exact: true }).first().dblclick();
    await transfer(page, "paste", carried);
  };
  await pasteOver("100", { text: "55\r\n", html: "<table><tr><td>55</table>" });
  await rows().toEqual(["row: Port\t55\t20"]);
  await pasteOver("Port", { text: "Dock\nLtd\n" });
  await rows().toEqual(["row: Dock Ltd\t55\t20"]);
  await notice(page, "run together");
  await pasteOver("55", { text: "City\t300\t40\n" });
  await rows().toEqual(["row: Dock Ltd\t55\t20", "row: City\t300\t40"]);
  await pasteOver("55", { text: "Rent", html: "<ol start=7><li>Rent</ol>" });
  await rows().toEqual(["row: Dock Ltd\t55\t20", "number 0 #7: Rent", "row: City\t300\t40"]);
  await transfer(page, "drop", { text: "9\t8" });
  await notice(page, "would have split a row");
});

test("a paste into a list does not have the clauses after it start again", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown("1. Rent\n   1. Due\n2. Term\n3. Law"));
  const page = await office.open(ann);
  const pasteAfter = async (word: string, html: string) => {
    await page.getByText(word, { exact: true }).click();
    await page.keyboard.press("End");
    await transfer(page, "paste", { text: "as plain text", html });
  };
  await pasteAfter("Rent", "<p>.<p><b>Note</b>");
  await expect
    .poll(() => saved(office, ann))
    .toEqual([
      "number 0 #1: Rent.",
      "<bold>Note</>",
      "number 1 #1: Due",
      "number 0 #2: Term",
      "number 0 #3: Law",
    ]);
  await pasteAfter("Term", "<ol start=7><li>Costs</ol>");
  await notice(page, "The numbers of the items after it have changed.");
});

const CLAUSES = "1. Rent\n2. Term\n3. Law\n4. Costs";

async function type(page: Page, keys: string) {
  for (const key of keys.split(" ")) await page.keyboard.press(key);
}

test("clauses that are copied from the middle of a page's list are said to lack their numbers", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  const source = await page.context().newPage();
  await source.setContent("<ol start=5><li>Rent<li>Term<li>Law</ol>");
  await source.evaluate(() => {
    const [, term, law] = document.querySelectorAll("li");
    getSelection()!.setBaseAndExtent(term, 0, law, 1);
  });
  await source.keyboard.press("Control+c");
  await page.bringToFront();
  await page.keyboard.press("Control+v");
  await expect.poll(() => office.text(ann)).toBe("Term\nLaw");
  await notice(page, "Check its numbers");
});

test("clauses that are copied from the middle of a document's list keep their numbers", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown(`${CLAUSES}\n\nEnd`));
  const page = await office.open(ann);
  await type(page, "Control+Home ArrowDown Shift+ArrowDown Shift+End Control+c Control+End");
  await page.keyboard.press("Control+v");
  await expect
    .poll(async () => (await saved(office, ann)).slice(4))
    .toEqual(["End", "number 0 #2: Term", "number 0 #3: Law"]);
  await expect(page.getByText("The text was pasted")).toBeHidden();
});

test("a paste into the middle of a clause does not give two clauses its number", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown("1. Rent due\n2. Term"));
  const page = await office.open(ann);
  await type(page, "Control+Home End Control+ArrowLeft");
  await transfer(page, "paste", { text: "as plain text", html: "<p>is<p><b>Note</b><p>and" });
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["number 0 #1: Rent is", "<bold>Note</>", "number 0 #2: anddue", "number 0 #3: Term"]);
  await notice(page, "The numbers of the items after it have changed.");
});

test("a paste over several cells gives the rest of their row to no other party", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown(TABLE));
  const page = await office.open(ann);
  const rows = () => expect.poll(async () => (await saved(office, ann)).slice(1));
  const pasteOverTwoCells = async (text: string) => {
    await type(page, `Control+Home ArrowDown Home${" Shift+ArrowRight".repeat(8)}`);
    await transfer(page, "paste", { text });
  };
  await pasteOverTwoCells("Dock\t555\n");
  await rows().toEqual(["row: Dock\t555\t20"]);
  await pasteOverTwoCells("City\t5\nTug\t6");
  await rows().toEqual(["row: Dock\t555\t20", "row: City\t5", "row: Tug\t6"]);
  await notice(page, "beside the row");
});

test("words that are dragged from another page stay struck, and their digits raised", async ({
  office,
}) => {
  const [ann] = await office.found("We will ");
  const page = await office.open(ann);
  await transfer(page, "drop", { text: "not pay 106", html: "<s>not</s> pay 10<sup>6</sup>" });
  await expect.poll(() => saved(office, ann)).toEqual(["We will <strike>not</> pay 10⁶"]);
});

test("paragraphs that are dragged into a list do not have it start again", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(`${CLAUSES}\n\n,\n\nNote`));
  const page = await office.open(ann);
  await type(page, "Shift+ArrowUp Shift+Home");
  await dragTo(page, 1);
  await expect
    .poll(async () => (await saved(office, ann)).slice(1, 5))
    .toEqual(["number 0 #2: Term,", "Note", "number 0 #3: Law", "number 0 #4: Costs"]);
});

test("clauses that are dragged stay clauses, and a change of their numbers is told", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown(`${CLAUSES}\n\nEnd`));
  const page = await office.open(ann);
  await type(page, "Control+Home ArrowDown ArrowDown Shift+ArrowDown Shift+End");
  await dragTo(page, 4);
  await expect
    .poll(async () => (await saved(office, ann)).slice(-3))
    .toEqual(["End", "number 0 #4: Law", "number 0 #5: Costs"]);
  await notice(page, "The numbers of the items in it have changed.");
});

const NOTED = "# Title\n\nSold.[^1]\n\n[^1]: Deed";

test("a paste into a footnote leaves it with its reference", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(NOTED));
  const page = await office.open(ann);
  await type(page, "Shift+Home Control+c Control+Home ArrowDown End Control+Alt+f Control+v");
  const notes = () => expect.poll(async () => (await saved(office, ann)).slice(2));
  await notes().toEqual(["note #1: Deed", "note #2: Deed"]);
  await type(page, "Control+Home Shift+End Control+c Control+End Shift+Home Control+v");
  await notes().toEqual(["note #1: Deed", "note #2: Title"]);
});

test("a footnote's text that is moved by itself finds its reference again", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(NOTED));
  const page = await office.open(ann);
  await type(page, "Shift+Home Control+x Backspace Control+Home End Control+v");
  await expect.poll(() => saved(office, ann)).toContain("note #1: Deed");
  expect(await office.text(ann)).toMatch(/^Title\nDeed\nSold/);
});

test("a line that is cut with nothing selected keeps its struck words", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown("First\n\nPay ~~400~~ 500\n\n1. Last"));
  const page = await office.open(ann);
  await type(page, "ArrowUp Control+x Control+Home Control+v");
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["Pay <strike>400</> 500", "First", "number 0 #1: Last"]);
});

const CUT_LINE = "Shift+End Shift+ArrowRight Control+x";
const SOURCED = "Sold.[^1] Known.[^2]\n\nEnd\n\n[^1]: Deed\n\n[^2]: Clerk";
const NOTES = ["note #1: Deed", "note #2: Clerk"];
const clauses = (...words: string[]) => words.map((it, index) => `number 0 #${index + 1}: ${it}`);

/** A document, the keys that are pressed at the start of its second line, and how it then ends. */
const LINE_PASTES: Record<string, [string, string, string[]]> = {
  "a footnote stays itself above the next": [
    SOURCED,
    `ArrowDown ${CUT_LINE} Control+v`,
    ["End", ...NOTES],
  ],
  "a heading stays one above a footnote": [
    SOURCED.replace("End", "# End"),
    `${CUT_LINE} Control+v`,
    ["heading 1: End", ...NOTES],
  ],
  "a paragraph stays plain above a footnote": [SOURCED, `${CUT_LINE} Control+v`, ["End", ...NOTES]],
  "a paragraph stays plain above a list": [
    "First\n\nTerms\n\n1. Rent",
    `${CUT_LINE} Control+v`,
    ["Terms", ...clauses("Rent")],
  ],
  "a copy of a footnote is not more of it": [
    SOURCED,
    "ArrowDown Shift+End Control+c Control+Home ArrowDown End Enter Control+v",
    ["End", "Deed", ...NOTES],
  ],
  "the first clause counts on further down": [
    CLAUSES,
    `ArrowUp ${CUT_LINE} ArrowDown Control+v`,
    clauses("Term", "Rent", "Law", "Costs"),
  ],
  "a later clause becomes the first": [
    CLAUSES,
    "Control+x Control+Home Control+v",
    clauses("Term", "Rent", "Law", "Costs"),
  ],
  "a clause that was not selected splits none": [
    CLAUSES,
    "ArrowRight Control+c Control+v",
    clauses("Rent", "Term", "Term", "Law", "Costs"),
  ],
};

for (const [how, [markdown, keys, ending]] of Object.entries(LINE_PASTES))
  test(`when a whole line is pasted, ${how}`, async ({ office }) => {
    const [ann] = await office.found(fromMarkdown(markdown));
    const page = await office.open(ann);
    // The last key shows when all the rest have been saved.
    await type(page, `Control+Home ArrowDown ${keys} Control+End !`);
    await expect.poll(() => office.text(ann)).toMatch(/!$/);
    const lines = (await saved(office, ann)).map((it) => it.replace("!", ""));
    expect(lines.slice(-ending.length)).toEqual(ending);
  });
