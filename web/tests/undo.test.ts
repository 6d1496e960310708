// Undo, after a colleague has changed what it would take back.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import { DOCUMENT, sheet, shown, test } from "./support/office";

/** Presses each key, and types whatever follows an equals sign. */
async function strike({ keyboard }: Page, ...keys: string[]) {
  for (const key of keys)
    await (key.startsWith("=") ? keyboard.insertText(key.slice(1)) : keyboard.press(key));
}

/** What Ann does to "Pay 400" and how that reads, and then what Ben does and how that reads. */
const GARBLINGS = {
  "bring a figure back beside his": [
    ["Control+Shift+ArrowLeft", "=500"],
    "Pay 500",
    { at: 4, delete: 3, insert: "900" },
    "Pay 900",
  ],
  "join his digits to others": [
    ["= or 5"],
    "Pay 400 or 5",
    { at: 12, insert: "00" },
    "Pay 400 or 500",
  ],
  "take the space before his figure": [["= "], "Pay 400 ", { at: 8, insert: "12" }, "Pay 400 12"],
  "leave half of his figure": [
    ["= or 5"],
    "Pay 400 or 5",
    { at: 12, insert: ",000" },
    "Pay 400 or 5,000",
  ],
  "double what he has typed again": [
    ["Control+Backspace"],
    "Pay ",
    { at: 4, insert: "400" },
    "Pay 400",
  ],
  "change a digit of his figure": [
    ["ArrowLeft", "ArrowLeft", "Shift+ArrowLeft", "=9"],
    "Pay 900",
    { at: 7, insert: "0" },
    "Pay 9000",
  ],
  "take a digit from his figure": [
    ["Control+ArrowLeft", "=1"],
    "Pay 1400",
    { at: 6, delete: 2, insert: "50" },
    "Pay 1450",
  ],
  "double what he has typed again a space away": [
    ["Control+Backspace"],
    "Pay ",
    { at: 3, insert: " 400" },
    "Pay 400 ",
  ],
  "leave words in a place that he has deleted": [
    ["Home", "ArrowRight", "Delete"],
    "Py 400",
    { at: 0, delete: 3 },
    "400",
  ],
} as const;

for (const [harm, [keys, hers, edit, his]] of Object.entries(GARBLINGS))
  test(`after a colleague's edit, undo does not ${harm}`, async ({ office }) => {
    const [ann, ben] = await office.found("Pay 400", { Ben: "editor" });
    const page = await office.open(ann);
    await strike(page, ...keys);
    await expect.poll(() => office.text(ben)).toBe(hers);
    await office.ask(ben, "edit", { document: DOCUMENT, ...edit });
    await expect.poll(() => sheet(page).textContent()).toBe(his);
    await strike(page, "Control+z");
    expect(await sheet(page).textContent()).toBe(his);
    await expect(page.getByText("Nothing was changed.")).toBeVisible();
  });

test("undo leaves the style that a colleague has given since, and takes back the rest", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Rent\nTerm", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await strike(anns, "Control+a", "Control+Shift+8");
  await expect(sheet(bens).locator("[data-label]")).toHaveCount(2);
  await strike(bens, "Control+Shift+7");
  await expect(sheet(anns).locator('[data-label="1."]')).toHaveCount(1);
  await strike(anns, "Control+z");
  await expect.poll(() => saved(office, ben)).toEqual(["Rent", "number 0 #1: Term"]);
});

test("undo brings back a whole clause, though a colleague has added to the one above", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Rent\nTerm\nPets", { Ben: "editor" });
  const page = await office.open(ann);
  await strike(
    page,
    "Control+a",
    "Control+Shift+7",
    "Control+Home",
    "ArrowDown",
    "Shift+ArrowDown",
    "Backspace",
  );
  await expect.poll(() => office.text(ben)).toBe("Rent\nPets");
  await office.ask(ben, "edit", { document: DOCUMENT, at: 4, insert: " due" });
  await expect(sheet(page)).toContainText("Rent due");
  await strike(page, "Control+z");
  await expect.poll(() => office.text(ben)).toBe("Rent due\nTerm\nPets");
});

test("but not if the colleague has typed that clause again", async ({ office }) => {
  const lease = fromMarkdown("1. Rent\n2. Term\n3. Law");
  const [ann, ben] = await office.found(lease, { Ben: "editor" });
  const page = await office.open(ann);
  await strike(page, "Control+Home", "ArrowDown", "Shift+End", "Shift+ArrowRight", "Backspace");
  await expect.poll(() => office.text(ben)).toBe("Rent\nLaw");
  await office.insert(ben, 4, "\nTerm");
  await expect(sheet(page)).toContainText("Term");
  await strike(page, "Control+z");
  expect(await shown(page)).toBe("Rent\nTerm\nLaw");
});

test("an edit that cannot be undone does not stand in the way of the one before", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Rent is 400\nPay 400", { Ben: "editor" });
  const page = await office.open(ann);
  await strike(page, "Control+Home", "End", "Control+Shift+ArrowLeft", "=450");
  await strike(page, "Control+End", "Control+Shift+ArrowLeft", "=500");
  await expect.poll(() => office.text(ben)).toBe("Rent is 450\nPay 500");
  await office.insert(ben, 19, "0");
  await expect(sheet(page)).toContainText("5000");
  await strike(page, "Control+z", "Control+z");
  await expect.poll(() => office.text(ben)).toBe("Rent is 400\nPay 5000");
});

/** Ways to make 400 into 750 in several steps. Each is a position, a length to select and a key, and a pause follows it. */
const REPLACEMENTS = {
  "deleted first": [
    [12, 3, "Backspace"],
    [12, 0, "=750"],
  ],
  "typed first": [
    [15, 0, "=750"],
    [12, 3, "Backspace"],
  ],
  "typed slowly, after another edit": [
    [12, 3, "Backspace"],
    [0, 0, "Control+Shift+8"],
    [12, 0, "=7"],
    [13, 0, "=50"],
  ],
} as const;

for (const [how, steps] of Object.entries(REPLACEMENTS))
  test(`undo leaves a whole figure of a replacement that was ${how}`, async ({ office }) => {
    const [ann, ben] = await office.found("The rent is 400 pounds.", { Ben: "editor" });
    const page = await office.open(ann);
    for (const [at, length, key] of steps) {
      await strike(
        page,
        "Control+Home",
        ...Array(at).fill("ArrowRight"),
        ...Array(length).fill("Shift+ArrowRight"),
        key,
      );
      await page.waitForTimeout(600);
    }
    await expect.poll(() => office.text(ben)).toBe("The rent is 750 pounds.");
    await office.ask(ben, "edit", { document: DOCUMENT, at: 16, delete: 6, insert: "euros" });
    await expect(sheet(page)).toContainText("euros");
    for (const _ of steps) {
      await strike(page, "Control+z");
      expect(await shown(page)).toBe("The rent is 750 euros.");
    }
  });

test("a refusal to undo many replacements says where the colleague wrote", async ({ office }) => {
  const [ann, ben] = await office.found("Rent is 400\nThe deposit is 400\nTax is 400", {
    Ben: "editor",
  });
  const page = await office.open(ann);
  await strike(page, "Control+f", "=400");
  await page.getByPlaceholder("Replace").fill("750");
  await page.getByRole("button", { name: "replace all" }).click();
  await expect.poll(() => office.text(ben)).toContain("Tax is 750");
  await office.insert(ben, 30, " euros");
  await expect(sheet(page)).toContainText("euros");
  await sheet(page).press("Control+z");
  await expect(page.getByText("Nothing was changed.")).toContainText(
    "at “The deposit is 750 euros”",
  );
});
