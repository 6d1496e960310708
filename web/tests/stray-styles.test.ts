// Styles and figures that end up with the wrong line or under the wrong heading, with no mark.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import type { Laptop } from "./support/laptop";
import { type Office, press, sheet, test } from "./support/office";

const LINES = [
  "Terms follow.",
  "Pay the rent on the first day.",
  "Mend the roof and the pier.",
  "Keep no pets in the house.",
  "Signed today by both of us.",
];
const [TERMS, PAY, MEND, KEEP, SIGNED] = LINES;
const PLAIN = LINES.join("\n\n");
const NUMBERED = `${TERMS}\n\n1. ${PAY}\n2. ${MEND}\n3. ${KEEP}\n\n${SIGNED}`;
const SELECT_LINE = "Shift+End Shift+ArrowRight";

/** The keys that lead to the start of a line. */
const to = (line: string) => "Control+Home" + " ArrowDown".repeat(LINES.indexOf(line));
const NUMBER_ALL = `${to(PAY)} Shift+ArrowDown Shift+ArrowDown Shift+End Control+Shift+7`;
const MOVE_UP = `${to(KEEP)} ${SELECT_LINE} Control+x ${to(PAY)} Control+v`;

async function type(page: Page, keys: string) {
  for (const key of keys.split(" ")) await page.keyboard.press(key);
}

/** Presses some keys, and waits until a last one shows that all the rest have been saved. */
async function typeAndSave(office: Office, who: Laptop, page: Page, keys: string) {
  await type(page, `${keys} Control+End !`);
  await expect.poll(() => office.text(who)).toMatch(/!$/);
  await type(page, "Backspace");
  await expect.poll(() => office.text(who)).not.toMatch(/!$/);
}

/** Has Ann and Ben each press some keys while they are apart. Gives the lines, and the words that are marked. */
async function editApart(office: Office, markdown: string, keys: [string, string]) {
  const laptops = await office.found(fromMarkdown(markdown), { Ben: "editor" });
  const [ann, ben] = laptops;
  const pages = [await office.open(ann), await office.open(ben)];
  for (const page of pages) await expect(sheet(page)).toContainText(SIGNED);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [index, page] of pages.entries()) {
    await sheet(page).focus();
    await typeAndSave(office, laptops[index], page, keys[index]);
  }
  await office.sync(ben, ann);
  const listed: { text: string }[] = (await office.ask(ann, "collisions")).listed;
  return { lines: await saved(office, ann), marked: listed.map((it) => it.text).join("\n") };
}

/** A document, Ann's keys and Ben's, and a line with the style that both of them meant it to have. */
const MEETINGS: Record<string, [string, [string, string], string, RegExp]> = {
  "a paragraph that is typed above a new heading does not take its style away": [
    PLAIN,
    [`${to(PAY)} Control+Alt+2`, `${to(PAY)} N e w Enter`],
    PAY,
    /^heading 2: /,
  ],
  "a closing line is not numbered because the clause above it was deleted": [
    PLAIN,
    [NUMBER_ALL, `${to(KEEP)} ${SELECT_LINE} Backspace`],
    SIGNED,
    /^Signed/,
  ],
  "a closing line is not numbered because that clause was moved": [
    PLAIN,
    [NUMBER_ALL, MOVE_UP],
    SIGNED,
    /^Signed/,
  ],
  "a new clause among those that a colleague indents does not take one of them for its own": [
    NUMBERED,
    [`${to(MEND)} Shift+ArrowDown Shift+End Tab`, `${to(MEND)} End Enter N e w`],
    "New",
    /^number 1 /,
  ],
};

for (const [name, [markdown, keys, words, style]] of Object.entries(MEETINGS))
  test(`${name}, unmarked`, async ({ office }) => {
    const { lines, marked } = await editApart(office, markdown, keys);
    const line = lines.find((it) => it.endsWith(words));
    expect(line, "the line is lost").toBeDefined();
    if (!marked.includes(words)) expect(line).toMatch(style);
  });

/** The keys that delete the last row, from the end of the table. */
const ROW = "Shed\t200\t20\t2";
const DELETE_ROW = `Control+End ${"Shift+ArrowLeft ".repeat(ROW.length + 1)}Backspace`;

test("undo does not bring back a row under middle columns that a colleague has changed, unmarked", async ({
  office,
}) => {
  const table = "|Item|Rent|Deposit|Tax|\n|-|-|-|-|\n|Pier|400|50|4|\n|Shed|200|20|2|";
  const [ann, ben] = await office.found(fromMarkdown(table), { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await sheet(anns).focus();
  await type(anns, DELETE_ROW);
  await expect(bens.locator(".cell")).toHaveCount(8);
  await bens.locator(".cell", { hasText: "Rent" }).click();
  await press(bens, "Format");
  await press(bens, "Delete this column");
  await bens.locator(".cell", { hasText: "Deposit" }).click();
  await press(bens, "Insert");
  await press(bens, "Column after");
  await expect.poll(() => office.text(ann)).toBe("Item\tDeposit\t\tTax\nPier\t50\t\t4");
  await expect(anns.locator(".cell")).toHaveCount(8);
  await expect(sheet(anns)).not.toContainText("Rent");
  await typeAndSave(office, ann, anns, "Control+z");
  const lines = await saved(office, ann);
  const { total } = await office.ask(ann, "collisions");
  expect(lines.includes(`row: ${ROW}`) && !total, "the rent is a deposit").toBe(false);
});

test("nor under a new column that he has put in the place of one", async ({ office }) => {
  const table = "|Item|Rent|Deposit|Tax|\n|-|-|-|-|\n|Pier|400|50|4|\n|Shed|200|20|2|";
  const [ann, ben] = await office.found(fromMarkdown(table), { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await sheet(anns).focus();
  await type(anns, DELETE_ROW);
  await expect(bens.locator(".cell")).toHaveCount(8);
  await bens.locator(".cell", { hasText: "Rent" }).click();
  for (const button of ["Format", "Delete this column"]) await press(bens, button);
  await bens.locator(".cell", { hasText: "Item" }).click();
  for (const button of ["Insert", "Column after"]) await press(bens, button);
  await office.insert(ben, 5, "Fine");
  await expect(sheet(anns)).toContainText("Fine");
  await sheet(anns).focus();
  await anns.keyboard.press("Control+z");
  await expect(anns.getByRole("status", { name: "Notices" })).toContainText(/undo/i);
  expect(await office.text(ann)).not.toContain(ROW);
});
