// Figures under another heading, and words inside another paragraph: marking them, and settling that.

import { expect } from "@playwright/test";
import type { RichText } from "../src/format/formatting";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { DOCUMENT, press, sheet, test, visit } from "./support/office";

function table(...rows: string[]): RichText {
  const text = rows.join("\n");
  return { text, spans: [{ attribute: "paragraph", from: 0, to: text.length + 1, value: "row" }] };
}

test("a row that does not fit its headings is marked until a way to fit it is chosen", async ({
  office,
}) => {
  const [ann] = await office.found(table("Party\tPaid", "Pilot\t900\t60", "70"));
  const page = await office.open(ann);
  await expect(page.locator(".collision")).toHaveCount(2);
  for (const wording of [/Pilot\s+│\s+60/, /read\s*│\s+70/])
    await page.getByRole("group").filter({ hasText: wording }).getByRole("button").click();
  await expect.poll(() => office.text(ann)).toBe("Party\tPaid\nPilot\t60\n\t70");
  await expect(page.locator(".collision")).toHaveCount(0);

  await office.insert(ann, 19, "\t5");
  await press(page, "Keep it as it reads");
  await expect.poll(() => office.text(ann)).toBe("Party\tPaid\t\nPilot\t60\t5\n\t70\t");
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("words that have landed in a new footnote can be moved back, or kept there", async ({
  office,
}) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const page = await office.open(ann);
  const choices = [
    [{ wording: 0 }, ["Sold.[1] Read. Unpaid.", "note #1: See."]],
    [{}, ["Sold.[1] Read.", "note #1: See. Unpaid."]],
  ] as const;
  // The order of two insertions at one place goes by their ids, so each round is a toss of a coin.
  for (let round = 0, done = 0; done < choices.length; round++) {
    const name = `Round ${round}.`;
    await office.ask(ann, "filing", { make: { name, text: "Sold. Read." } });
    await office.sync(ben, ann);
    await visit(page, name);
    await expect(sheet(page)).toHaveText("Sold. Read.");
    await sheet(page).focus();
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    for (const key of ["Control+Home", ...Array(5).fill("ArrowRight"), "Control+Alt+f"])
      await page.keyboard.press(key);
    await page.keyboard.type("See.");
    await expect.poll(() => office.text(ann, name)).toContain("See.");
    await office.ask(ben, "edit", { document: name, at: 11, insert: " Unpaid." });
    await office.sync(ben, ann);

    const { listed } = await office.ask(ann, "collisions");
    expect(listed).toHaveLength(Number((await office.text(ann, name)).endsWith("Unpaid.")));
    expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
    if (!listed.length) continue;
    const [how, result] = choices[done++];
    await office.ask(ann, "choose", { collision: listed[0].id, ...how });
    expect(await saved(office, ann, name)).toEqual(result);
    expect((await office.ask(ann, "collisions")).total).toBe(0);
  }
});

test("a footnote that a colleague knowingly adds to, or that is undone into being, is not marked", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown("Sold.[^1]\n\n[^1]: See"), { Ben: "editor" });
  await office.insert(ben, 10, " this.");
  await office.sync(ben, ann);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 7, insert: "Do " });
  const page = await office.open(ann);
  for (const key of ["Control+Home", "End", "Delete", "Control+z", "End", "!"])
    await page.keyboard.press(key);
  await expect.poll(() => saved(office, ann)).toEqual(["Sold.[1]!", "note #1: Do See this."]);
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});
