// Whole lines that are imported, pasted or brought back, and do not end up as they should.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import type { Collisions } from "../src/peer/types";
import { saved } from "./support/formatted";
import type { Laptop } from "./support/laptop";
import { DOCUMENT, type Office, sheet, shown, test } from "./support/office";

const CLAUSES = "1. Rent\n2. Term\n3. Law";
const SELECT_LINE = "Shift+End Shift+ArrowRight";

async function type(page: Page, keys: string) {
  for (const key of keys.split(" ")) await page.keyboard.press(key);
}

/** What is saved of a document, once a last key shows that all the rest have been. */
async function savedAfter(office: Office, who: Laptop, page: Page, keys: string) {
  await type(page, `${keys} Control+End !`);
  await expect.poll(() => office.text(who)).toMatch(/!$/);
  return (await saved(office, who)).map((it) => it.replace("!", ""));
}

/** Has Ann and Ben each import a text while they are apart, and then meet. */
async function importApart(office: Office, markdown: string, texts: string[]) {
  const laptops = await office.found(fromMarkdown(markdown), { Ben: "editor" });
  const [ann, ben] = laptops;
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [index, text] of texts.entries())
    await office.ask(laptops[index], "import", { documents: { [DOCUMENT]: text } });
  await office.sync(ben, ann);
  return ann;
}

test("an import that drops a line leaves a colleague's new line above it whole", async ({
  office,
}) => {
  const ann = await importApart(office, "# Lease\n\nPay 400\n\nAnn repairs.\n\nEnd", [
    "Lease\nPay 400\nEnd",
    "Lease\nPay 400\n20 days of notice.\nAnn repairs.\nEnd",
  ]);
  const text = await office.text(ann);
  expect(text).toBe("Lease\nPay 400\n20 days of notice.\nEnd");
});

test("imports that drop the first clause and the second leave no empty one", async ({ office }) => {
  const ann = await importApart(office, CLAUSES, ["Term\nLaw", "Rent\nLaw"]);
  const lines = await saved(office, ann);
  if (lines.length > 1) {
    const { listed } = await office.ask(ann, "collisions");
    await office.ask(ann, "choose", { collision: listed[0].id, wording: 0 });
    expect(await saved(office, ann), "one choice mends it").toEqual(["number 0 #1: Law"]);
  }
  test.fail(); // Known bug.
  expect(lines).toEqual(["number 0 #1: Law"]);
});

/** Has Ann drop the first clause while Ben adds some after it. */
function addAfterDroppedFirst(office: Office, added: string[]) {
  const [rent, ...rest] = ["Rent is 400.", "The term is two years.", "The law applies."];
  const markdown = [rent, ...rest].map((it) => `1. ${it}`).join("\n");
  return importApart(office, markdown, [rest.join("\n"), [rent, ...added, ...rest].join("\n")]);
}

for (const added of [["Keys go back."], ["Keys go back.", "No pets"]])
  test(`one choice mends ${added.length} new clauses after a first one that is dropped`, async ({
    office,
  }) => {
    const ann = await addAfterDroppedFirst(office, added);
    const wanted = [...added, "The term is two years.", "The law applies."];
    const { listed }: Collisions = await office.ask(ann, "collisions");
    const mark = listed.find((it) => it.wordings[0].text === wanted.slice(0, -1).join("\n"));
    expect(mark, "no wording keeps both changes").toBeDefined();
    await office.ask(ann, "choose", { collision: mark!.id, wording: 0 });
    expect(await saved(office, ann)).toEqual(wanted.map((it, at) => `number 0 #${at + 1}: ${it}`));
    expect((await office.ask(ann, "collisions")).listed).toEqual([]);
  });

test("a clause that is added after a dropped first one does not run into the next", async ({
  office,
}) => {
  const text = await office.text(await addAfterDroppedFirst(office, ["Keys go back."]));
  test.fail(); // Known bug.
  expect(text).toBe("Keys go back.\nThe term is two years.\nThe law applies.");
});

test("undo does not bring back a row under headings that a colleague has changed, unmarked", async ({
  office,
}) => {
  const table = fromMarkdown("|Item|Rent|Deposit|\n|-|-|-|\n|Pier|400|50|\n|Shed|200|20|");
  const [ann, ben] = await office.found(table, { Ben: "editor" });
  const page = await office.open(ann);
  await type(page, "Control+End");
  await type(page, Array(12).fill("Shift+ArrowLeft").join(" ") + " Backspace");
  await expect.poll(() => office.text(ben)).toBe("Item\tRent\tDeposit\nPier\t400\t50");
  for (const edit of [
    { at: 29, insert: "\t9" },
    { at: 22, delete: 4 },
    { at: 17, insert: "\tTax" },
    { at: 4, delete: 5 },
  ])
    await office.ask(ben, "edit", { document: DOCUMENT, ...edit });
  await expect.poll(() => office.text(ann)).toBe("Item\tDeposit\tTax\nPier\t50\t9");
  await expect(sheet(page)).not.toContainText("Rent");
  const lines = await savedAfter(office, ann, page, "Control+z");
  const { total } = await office.ask(ann, "collisions");
  expect(lines.includes("row: Shed\t200\t20") && !total, "the rent is a deposit").toBe(false);
});

test("undo does not double a clause that a colleague has typed again above the next", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown(CLAUSES), { Ben: "editor" });
  const page = await office.open(ann);
  await type(page, `Control+Home ArrowDown ${SELECT_LINE} Backspace`);
  await expect.poll(() => office.text(ben)).toBe("Rent\nLaw");
  await office.insert(ben, 5, "Term\n");
  await expect(sheet(page)).toContainText("Term");
  await type(page, "Control+z");
  const text = await shown(page);
  expect(text).toBe("Rent\nTerm\nLaw");
});

/** A document, the keys that are pressed at the start of its second line, and how it should read. */
const LINE_PASTES: Record<string, [string, string, string[]]> = {
  "the first clause of a list that starts at 7 keeps its number": [
    "Terms\n\n7. Rent\n8. Term",
    `${SELECT_LINE} Control+x Control+v`,
    ["Terms", "number 0 #7: Rent", "number 0 #8: Term"],
  ],
  "a clause counts on in an empty item": [
    `Terms\n\n${CLAUSES}`,
    `${SELECT_LINE} Control+x Control+End Enter Control+v`,
    ["Terms", "number 0 #1: Term", "number 0 #2: Law", "number 0 #3: Rent"],
  ],
  "a clause whose words alone are cut counts on in a new item": [
    `Terms\n\n${CLAUSES}\n4. Fees\n5. Keys`,
    `Control+End Shift+Home Control+x Backspace Backspace ${"ArrowUp ".repeat(3)}End Enter Control+v`,
    [
      "Terms",
      ...["Rent", "Keys", "Term", "Law", "Fees"].map((it, nth) => `number 0 #${nth + 1}: ${it}`),
    ],
  ],
  "a plain paragraph does not take the style of a heading": [
    "# Title\n\nOne\n\nTwo",
    `${SELECT_LINE} Control+x Control+Home Control+v`,
    ["One", "heading 1: Title", "Two"],
  ],
};

for (const [how, [markdown, keys, wanted]] of Object.entries(LINE_PASTES))
  test(`when a whole line is cut and pasted, ${how}`, async ({ office }) => {
    const [ann] = await office.found(fromMarkdown(markdown));
    const page = await office.open(ann);
    const lines = await savedAfter(office, ann, page, `Control+Home ArrowDown ${keys}`);
    expect(lines.slice(0, wanted.length)).toEqual(wanted);
  });
