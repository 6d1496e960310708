// A contract that is fit to file: clauses that count on, references that follow them, and pages.

import { expect, type Page } from "@playwright/test";
import { getDocument } from "pdfjs-dist/legacy/build/pdf.mjs";
import { dialog, DOCUMENT, press, sheet, test, truth } from "./support/office";

async function keys(page: Page, all: string) {
  for (const key of all.split(" ")) await page.keyboard.press(key);
}

/** Each line as it reads on screen, with its label. */
function reading(page: Page) {
  const read = (lines: HTMLElement[]) =>
    lines.map((it) => `${it.dataset.label ?? ""} ${it.textContent}`.trim()).join(" | ");
  return expect.poll(() => sheet(page).locator(".cm-line").evaluateAll(read));
}

async function choose(page: Page, menu: string, choice: string) {
  await press(page, menu);
  await press(page, choice);
}

test("a reference reads as its clause is numbered, whoever moves either", async ({ office }) => {
  const [ann, ben] = await office.found("Rent", { Ben: "editor" });
  const [page, bens] = [await office.open(ann), await office.open(ben)];
  await press(page, "Numbered list");
  await keys(page, "Enter Tab");
  await page.keyboard.type("Monthly");
  await choose(page, "Format", "Number this level as 1.1, 1.2");
  await keys(page, "Enter Tab");
  await page.keyboard.type("In advance\n\nLate\n\nTerm\n");
  await keys(page, "Tab");
  await page.keyboard.type("Subject to ");
  await choose(page, "Insert", "Reference to a clause…");
  await dialog(page).getByRole("listbox").selectOption({ label: "1.1(a) In advance" });
  await dialog(page).getByRole("button", { name: "Insert" }).click();
  await page.keyboard.type(".");
  await reading(bens).toBe(
    "1. Rent | 1.1 Monthly | (a) In advance | 1.2 Late | 2. Term | 2.1 Subject to 1.1(a).",
  );

  await keys(bens, "Control+Home Alt+ArrowDown");
  await reading(page).toBe(
    "1. Term | 1.1 Subject to 2.1(a). | 2. Rent | 2.1 Monthly | (a) In advance | 2.2 Late",
  );
  await sheet(page).locator(".cited").click();
  await keys(page, "ArrowUp Home Shift+ArrowDown Shift+End Shift+ArrowRight Control+c");
  await keys(page, "ArrowLeft Control+v");
  await reading(bens).toContain(
    "Subject to 2.2(a). | 2. Rent | 2.1 Monthly | (a) In advance | 2.2 M",
  );

  await sheet(page).locator(".cited").click();
  await keys(page, "Shift+End Shift+ArrowRight Control+x");
  await reading(bens).toContain("Subject to §?.");
  await keys(page, "Control+Home End ArrowRight Control+v");
  await reading(bens).toContain("1. Term | (i) In advance | 1.1 Subject to 1(i).");
  await keys(page, "ArrowLeft Shift+Home");
  await page.keyboard.type("Retyped");
  await expect(truth(page)).toHaveText(/^Saved/);
  await page.reload();
  await reading(page).toContain("(i) Retyped | 1.1 Subject to 1(i).");
});

test("a clause that a suggestion rewords whole keeps its references", async ({ office }) => {
  const [ann] = await office.found("Rent");
  const page = await office.open(ann);
  await press(page, "Numbered list");
  await page.keyboard.type("\nSee ");
  await choose(page, "Insert", "Reference to a clause…");
  await dialog(page).getByRole("listbox").selectOption({ label: "1 Rent" });
  await dialog(page).getByRole("button", { name: "Insert" }).click();
  await expect.poll(() => office.text(ann)).toBe("Rent\nSee §");
  const reworded = { document: DOCUMENT, at: 0, delete: 4, insert: "Price" };
  const { op } = await office.ask(ann, "suggestions", reworded);
  await office.ask(ann, "answers", { suggestions: [op], accept: true });
  await page.reload();
  await reading(page).toBe("1. Price | 2. See 1");
});

test("paper has the header and a number on each page, and ends one at a break", async ({
  office,
}) => {
  const [ann] = await office.found("Lease\nSchedule");
  const page = await office.open(ann);
  await keys(page, "Home");
  await choose(page, "Insert", "Page break");
  await choose(page, "Insert", "Page header");
  await page.keyboard.type('Draft "2" \\ private');
  await expect(truth(page)).toHaveText(/^Saved/);
  const paper = await getDocument(new Uint8Array(await page.pdf())).promise;
  const pages = [];
  for (let number = 1; number <= paper.numPages; number++) {
    const { items } = await (await paper.getPage(number)).getTextContent();
    pages.push(items.flatMap((it) => ("str" in it && it.str.trim()) || []).sort());
  }
  expect(pages).toEqual([
    ["1 / 2", 'Draft "2" \\ private', "Lease"],
    ["2 / 2", 'Draft "2" \\ private', "Schedule"],
  ]);
});
