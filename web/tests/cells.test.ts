// What is typed in a table changes the cells where it was typed, and no others.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { DOCUMENT, dragTo, inputMethod, press, test, transfer } from "./support/office";

const PRICES = "Prices\n\n|Item|Year|Price|\n|-|-|-|\n|Gravel|2027|25|\n|Sand|2028|50|\n\nSigned";
const right = (times: number) => Array(times).fill("Shift+ArrowRight");
const left = (times: number) => Array(times).fill("Shift+ArrowLeft");

/** The keys to press after a click on 2027, and the lines that result, with those of rows between bars. */
const OUTCOMES: [keys: string[], lines: string][] = [
  [["End", "9"], "Prices |Item|Year|Price| |Gravel|20279|25| |Sand|2028|50| Signed"],
  [["Home", "Shift+End", "9"], "Prices |Item|Year|Price| |Gravel|9|25| |Sand|2028|50| Signed"],
  [["End", "Shift+Home", "Delete"], "Prices |Item|Year|Price| |Gravel||25| |Sand|2028|50| Signed"],
  [
    ["Home", ...right(6), "Backspace"],
    "Prices |Item|Year|Price| |Gravel||5| |Sand|2028|50| Signed",
  ],
  [["Home", ...right(6), "9"], "Prices |Item|Year|Price| |Gravel|9|5| |Sand|2028|50| Signed"],
  [["End", ...right(9), "Control+x"], "Prices |Item|Year|Price| |Gravel|2027|| ||2028|50| Signed"],
  [["End", ...right(20), "Delete"], "Prices |Item|Year|Price| |Gravel|2027|| ned"],
  [["Home", ...left(25), "9"], "Price9 ||2027|25| |Sand|2028|50| Signed"],
  [["End", "Control+Backspace"], "Prices |Item|Year|Price| |Gravel||25| |Sand|2028|50| Signed"],
];

const clickYear = (page: Page) => page.locator(".cell", { hasText: "2027" }).click();
const spell = (lines: string[]) =>
  lines
    .map((it) =>
      it
        .replace(/^row: (.*)/, "|$1|")
        .replaceAll("\t", "|")
        .replace(/<.*?>/g, ""),
    )
    .join(" ");

test("keys and selections stop at the ends of a cell, and leave every column in its place", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown(PRICES));
  const page = await office.open(ann);
  const lines = async () => spell(await saved(office, ann));
  const before = await lines();
  async function expectAndUndo(outcome: string, what: string) {
    await expect.poll(lines, what).toBe(outcome);
    await page.keyboard.press("Control+z");
    await expect.poll(lines, `undoing ${what}`).toBe(before);
    await clickYear(page);
  }
  await clickYear(page);
  for (const [keys, outcome] of OUTCOMES) {
    for (const key of keys) await page.keyboard.press(key);
    await expectAndUndo(outcome, keys.join());
  }
  for (const key of ["Home", ...right(6)]) await page.keyboard.press(key);
  await transfer(page, "paste", { text: "9" });
  await expect.poll(lines).toBe(before.replace("2027|25", "9|5"));
  await page.keyboard.press("Control+z");
  await expectAndUndo(before.replace("2027|25", "|5"), "the clearing for a paste");

  for (const key of ["Home", ...right(6)]) await page.keyboard.press(key);
  const method = await inputMethod(page);
  for (const text of ["に", "にほ"]) await method.compose(text);
  await method.commit("日本");
  await expect.poll(lines).toBe(before.replace("2027|25", "日本|5"));
});

test("cells that are dragged out of a row leave its columns in place", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(PRICES));
  const page = await office.open(ann);
  await clickYear(page);
  for (const key of ["Home", ...right(6)]) await page.keyboard.press(key);
  await dragTo(page, 0);
  await expect
    .poll(async () => spell(await saved(office, ann)))
    .toBe("Prices2027|2 |Item|Year|Price| |Gravel||5| |Sand|2028|50| Signed");
});

test("a word is composed once in its cell while a colleague changes the table", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown(PRICES), { Ben: "editor" });
  const page = await office.open(ann);
  await clickYear(page);
  await page.keyboard.press("End");
  const method = await inputMethod(page);
  await method.compose("ね");
  await expect.poll(() => office.text(ben)).toContain("2027ね");
  for (const [word, insert] of [
    ["Year", "Term"],
    ["Gravel", "Stone"],
  ]) {
    const at = (await office.text(ben)).indexOf(word);
    await office.ask(ben, "edit", { document: DOCUMENT, at, delete: word.length, insert });
    await expect.poll(() => office.text(ann)).toContain(insert);
    if (word === "Year") await expect(page.locator(".cell").nth(1)).toHaveText(insert);
    await method.compose("ねん");
    await expect.poll(() => page.locator(".cell").nth(4).textContent()).toBe("2027ねん");
  }
  await method.commit("年");
  await expect
    .poll(async () => spell(await saved(office, ann)))
    .toBe("Prices |Item|Term|Price| |Stone|2027年|25| |Sand|2028|50| Signed");
});

test("a list or a heading does not take a row out of its table", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(PRICES));
  const page = await office.open(ann);
  const before = spell(await saved(office, ann));
  await clickYear(page);
  await press(page, "Numbered list");
  await expect(page.getByText("A cell cannot be a list")).toBeVisible();
  for (const key of ["Control+Alt+1", "End", "9"]) await page.keyboard.press(key);
  await expect
    .poll(async () => spell(await saved(office, ann)))
    .toBe(before.replace("2027", "20279"));
});

test("a colleague's cursor at the end of a cell is drawn in that cell", async ({ office }) => {
  const [ann, ben] = await office.found(fromMarkdown(PRICES), { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await clickYear(bens);
  for (const key of ["End", "Home"]) {
    await bens.keyboard.press(key);
    await expect(anns.locator(".cell:has(.caret)")).toHaveText("2027");
  }
  await expect(anns.locator(".cell")).toHaveCount(9);
});

test("a table that is inserted on the blank line under another stays apart from it", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  for (let tables = 0; tables < 2; tables++) {
    await page.keyboard.press("Control+End");
    await press(page, /^Insert/);
    await press(page, "Table");
  }
  const table = "\t\t\n".repeat(3);
  await expect.poll(() => office.text(ann)).toBe(`${table}\n${table}`);
  expect((await saved(office, ann))[3]).toBe("");
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});
