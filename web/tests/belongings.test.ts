// Copied text brings its footnotes into another document, and its pictures into another dossier.

import { expect, type Page } from "@playwright/test";
import { toFormats } from "../src/format/wire";
import { fromMarkdown } from "../src/import/markdown";
import { textOf } from "../src/text/units";
import { saved } from "./support/formatted";
import { DOCUMENT, sheet, test, transfer, visit } from "./support/office";

async function strike({ keyboard }: Page, ...keys: string[]) {
  for (const key of keys) await keyboard.press(key);
}

test("a pasted reference brings its footnote to its place among the others, once", async ({
  office,
}) => {
  const [ann] = await office.found(
    fromMarkdown("Pay[^a] soon[^b]\n\nMore\n\n[^a]: *Net* of tax\n\n    And fees\n\n[^b]: By May"),
  );
  const { text, spans } = fromMarkdown("Dear sir\n\nYours[^z]\n\n[^z]: Unsigned");
  await office.ask(ann, "filing", {
    make: { name: "Letter", text, formats: toFormats(textOf(text), spans) },
  });
  const page = await office.open(ann);
  await visit(page, DOCUMENT);
  await expect(sheet(page)).toContainText("More");
  await sheet(page).focus();
  await strike(page, "Control+Home", "Shift+End", "Control+c");
  await visit(page, "Letter");
  await expect(sheet(page)).toContainText("Dear sir");
  await sheet(page).focus();
  await strike(page, "Control+Home", "End", "Control+v", "Control+v");
  await expect
    .poll(() => saved(office, ann, "Letter"))
    .toEqual([
      "Dear sirPay[1] soon[2]Pay[1] soon[2]",
      "Yours[3]",
      "note #1: <italic>Net</> of tax",
      "note #1: And fees",
      "note #2: By May",
      "note #3: Unsigned",
    ]);
  await expect(page.getByText("was left out")).toHaveCount(0);
  await strike(page, "Control+z", "Control+z");
  await expect.poll(() => office.text(ann, "Letter")).toBe(text);
});

test("a pasted picture is copied into another dossier, at its size", async ({ office }) => {
  const [ann] = await office.found("The roof");
  const page = await office.open(ann);
  const bytes = [...(await page.screenshot({ clip: { x: 0, y: 0, width: 40, height: 40 } }))];
  await transfer(page, "paste", { file: { name: "roof.png", type: "image/png", bytes } });
  await expect(sheet(page).locator("img[src^=blob]")).toHaveCount(1);
  const [{ id }] = (await office.ask(ann, "exhibits")).exhibits;
  const formats = toFormats(textOf("Small"), [
    { attribute: "paragraph", from: 0, to: 1, value: `picture ${id} 20` },
  ]);
  await office.ask(ann, "filing", { make: { name: "Survey", text: "Small\n", formats } });
  await visit(page, "Survey");
  await expect(sheet(page)).toContainText("Small");
  await sheet(page).focus();
  await strike(page, "Control+a", "Control+c");

  office.dossier = (await ann.ask("dossiers", { name: "Another" })).dossier;
  const { op } = await office.ask(ann, "filing", { make: { name: "Report", text: "" } });
  await page.evaluate((hash) => (location.hash = hash), `#/${office.dossier}/write/${op}`);
  await expect(page.getByRole("heading", { name: "Report" })).toBeVisible();
  await expect(page.getByText("Start writing.")).toBeVisible();
  await sheet(page).press("Control+v");
  await expect(sheet(page).locator("img[src^=blob]")).toHaveCount(1);
  expect((await office.ask(ann, "exhibits")).exhibits).toMatchObject([{ name: "roof.png" }]);
  await expect
    .poll(async () => (await office.ask(ann, `history/${op}/1000000000`)).formats.values.join())
    .toMatch(/picture \w+ 20/);
});
