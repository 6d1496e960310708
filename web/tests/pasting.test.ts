// What a paste or a drop does to the table or the list that it lands in.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { test, transfer } from "./support/office";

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
