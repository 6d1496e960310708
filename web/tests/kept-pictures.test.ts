// No key or paste removes a picture that was not selected.

import { expect } from "@playwright/test";
import type { RichText, Span } from "../src/format/formatting";
import { paragraphsIn, saved, spell } from "./support/formatted";
import { sheet, test } from "./support/office";

const STYLES: Record<string, string> = {
  "@": "picture aa",
  "%": "picture bb",
  "#": "heading 1",
  "^": "note a",
  "=": "row",
};

/** Lines with a bar between them. One that begins with a sign of `STYLES` has that style. */
function richOf(sketch: string): RichText {
  const [texts, spans]: [string[], Span[]] = [[], []];
  let from = 0;
  for (const line of sketch.split("|")) {
    const value = STYLES[line[0]];
    if (value) spans.push({ attribute: "paragraph", from, to: from + 1, value });
    texts.push(line.slice(value ? 1 : 0));
    from += texts.at(-1)!.length + 1;
  }
  return { text: texts.join("\n"), spans };
}

const SECOND_LINE = "ArrowRight ArrowRight";
const SELECT_TWO = "Shift+ArrowRight Shift+ArrowRight";

/** The keys are pressed from the start of the document. */
const CASES: [name: string, before: string, keys: string, after: string][] = [
  ["Enter before a caption", "a|@b|c", `${SECOND_LINE} Enter`, "a||@b|c"],
  ["Delete on a blank line above", "a||@", `${SECOND_LINE} Delete`, "a|@"],
  ["Delete at the end of the line above", "a|@b", "ArrowRight Delete x", "ax|@b"],
  ["Delete in an empty caption", "a|@|c", `${SECOND_LINE} Delete`, "a|@c"],
  ["Delete between two pictures", "a|@|%", `${SECOND_LINE} Delete x`, "a|@x|%"],
  ["Backspace below an empty caption", "a|@|c", `${SECOND_LINE} ArrowRight Backspace`, "a|@c"],
  ["Backspace in a footnote below", "a|@|^c", "Control+End Home Backspace x", "a|@|^xc"],
  ["Backspace in an empty footnote below", "a|@|^", "Control+End Backspace x", "a|@x"],
  ["Delete above a footnote", "a|@|^c", `${SECOND_LINE} Delete x`, "a|@x|^c"],
  ["Delete above a table", "a|@|=c\td", `${SECOND_LINE} Delete x`, "a|@x|=c\td"],
  ["deleting the clause above", "a|b|@", `${SECOND_LINE} ${SELECT_TWO} Delete`, "a|@"],
  [
    "undoing the deletion of the clause above",
    "a|b|@",
    `${SECOND_LINE} ${SELECT_TWO} Delete Control+z Control+Home x`,
    "xa|b|@",
  ],
  ["typing over the clause above", "a|b|@c", `${SECOND_LINE} ${SELECT_TWO} x y`, "a|xy|@c"],
  ["Enter over the clause above", "a|b|@c", `${SECOND_LINE} ${SELECT_TWO} Enter`, "a||@c"],
  ["the key for a heading in a caption", "a|@b", `${SECOND_LINE} Control+Alt+1 x`, "a|@xb"],
  ["cutting and pasting everything", "a|b|@", "Control+a Control+x x Control+v", "xa|b|@"],
  [
    "pasting a title as a caption",
    "#a|@|c",
    `Shift+ArrowRight Control+c ${SECOND_LINE} Control+v`,
    "#a|@a|c",
  ],
];

for (const [name, before, keys, after] of CASES) {
  test(`a picture is kept by ${name}`, async ({ office }) => {
    const [ann] = await office.found(richOf(before));
    const page = await office.open(ann);
    for (const key of ["Control+Home", ...keys.split(" ")]) await page.keyboard.press(key);
    await expect.poll(() => saved(office, ann)).toEqual(spell(paragraphsIn(richOf(after))));
  });
}

test("a picture that is all of a document shows, and Backspace removes it", async ({ office }) => {
  const [ann] = await office.found(richOf("@a"));
  const page = await office.open(ann);
  for (const key of ["Control+End", "Backspace"]) await page.keyboard.press(key);
  await expect.poll(() => office.text(ann)).toBe("");
  await expect(sheet(page).locator(".picture .frame")).toBeVisible();
  await page.keyboard.press("Backspace");
  await expect(sheet(page).locator(".picture")).toHaveCount(0);
});
