// A line that is made part of the list below it takes its place in the count.

import { expect } from "@playwright/test";
import type { Span } from "../src/format/formatting";
import { saved } from "./support/formatted";
import { test } from "./support/office";

/** Lines of one letter each, with these stored styles. */
function styled(...values: string[]) {
  const spans = values.map((value, line): Span => ({
    attribute: "paragraph",
    from: 2 * line,
    to: 2 * line + 1,
    value,
  }));
  return { text: [..."abcdef"].slice(0, values.length).join("\n"), spans };
}

for (const start of [1, 7]) {
  test(`a list that is fixed to start at ${start} does so at its new first item`, async ({
    office,
  }) => {
    const rich = styled("", `number 0 ${start}`, "number 0", "number 1 1", "number 0 1");
    const [ann] = await office.found(rich);
    const page = await office.open(ann);
    for (const key of ["Control+Home", "Control+Shift+7", "ArrowDown", "ArrowDown", "Tab"])
      await page.keyboard.press(key);
    await expect
      .poll(() => saved(office, ann))
      .toEqual([
        `number 0 #${start}: a`,
        `number 0 #${start + 1}: b`,
        "number 1 #1: c",
        "number 1 #2: d",
        "number 0 #1: e",
      ]);
  });
}

test("a clause's second paragraph can become the next clause", async ({ office }) => {
  const [ann] = await office.found(styled("number 0", "indent 1", "indent 1", "number 0 +"));
  const page = await office.open(ann);
  for (const key of ["Control+End", "ArrowUp", "Control+Shift+7"]) await page.keyboard.press(key);
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["number 0 #1: a", "b", "number 0 #2: c", "number 0 #3: d"]);
});
