// What comes in by pasting, dropping or importing is never altered on its way in, or out.

import { expect, type Page } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { agree, dialog, downloaded, press, sheet, test, transfer } from "./support/office";

const AWKWARD = [
  "Account 12**34**56, and 2*3*4, **REDACTED**, _a_b_ and ~~this~~",
  "# 5 on the list #",
  "> 100 mg, twice",
  "",
  "7. seventh",
  "+ 5 degrees",
  "* * *",
  String.raw`C:\Users\_ann\*.txt \\server\share and a last one \\`,
  "`quoted` [see](http://example.org 'title') ![scan](a.png) <b>bold</b> &amp; <!-- note -->",
  "",
  "[1]: the footnote",
  "",
  "    indented\twith a tab  ",
  "Total",
  "=====",
  "```ledger",
  "fenced",
  "```",
].join("\n");

const FORMATTED = "strong, em, s, code, .link, .heading, .quoted, .item, .row";

const file = (name: string, type: string, bytes: Buffer) => ({
  file: { name, type, bytes: [...bytes] },
});
const notices = (page: Page) => page.getByRole("status", { name: "Notices" });
const PDF = Buffer.from("%PDF-1.4\n1 0 obj << /Type /Catalog >> endobj\n%%EOF\n");
const WESTERN = Buffer.from("Caf\xe9 \x93\xa3400\x94\r\n", "latin1");

async function wordText(page: Page, choice: string): Promise<string> {
  await press(page, "File");
  return textOfWord(await downloaded(page, choice));
}

function textOfWord(file: Buffer): string {
  const xml = strFromU8(unzipSync(file)["word/document.xml"]);
  const text = xml
    .replaceAll("<w:tab/>", "\t")
    .replaceAll("</w:p><w:p>", "\n")
    .replace(/<[^>]*>/g, "");
  return text.replace(/&#(\d+);/g, (_, code) => String.fromCharCode(code));
}

test("pasted text is saved, shown, printed and exported with every character", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  await transfer(page, "paste", { text: AWKWARD });
  await expect.poll(() => office.text(ann)).toBe(AWKWARD);

  await page.getByRole("heading", { level: 1 }).click();
  const unseen = await sheet(page).evaluate((sheet) =>
    [...sheet.querySelectorAll("span")].filter((it) => !it.offsetWidth).map((it) => it.textContent),
  );
  expect(unseen).toEqual([]);
  await expect(sheet(page).locator(FORMATTED)).toHaveCount(0);
  expect(await wordText(page, "Export for Word")).toBe(AWKWARD);
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  expect((await page.locator("#printed > *").allTextContents()).join("\n")).toBe(AWKWARD);
});

test("an export as Markdown escapes every character, and is imported as it was", async ({
  office,
}) => {
  const [ann] = await office.found(AWKWARD);
  const page = await office.open(ann);
  await press(page, "File");
  const buffer = await downloaded(page, "Export as Markdown");
  await press(page, "Import");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "back.md", mimeType: "text/markdown", buffer });
  await agree(page, "Import");
  // Markdown has no empty paragraphs.
  expect(await office.text(ann, "back")).toBe(AWKWARD.replaceAll("\n\n", "\n"));
  await expect(sheet(page).locator(FORMATTED)).toHaveCount(0);
});

test("a text file is never read as Markdown, and a Markdown file need not be", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  for (const name of ["one.txt", "two.md"]) {
    await press(page, "Import");
    await page
      .getByLabel("Markdown or text files")
      .setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(AWKWARD) });
    await page.getByRole("checkbox").setChecked(name === "one.txt");
    await agree(page, "Import");
    expect(await office.text(ann, name.split(".")[0])).toBe(AWKWARD);
  }
});

test("a dropped PDF and a pasted file that is no picture change nothing", async ({ office }) => {
  const [ann] = await office.found("Keep this.");
  const page = await office.open(ann);
  await page.keyboard.press("Control+a");
  await transfer(page, "paste", file("image.png", "image/png", Buffer.from("\x89PNG", "latin1")));
  await expect(notices(page)).toContainText("Nothing was pasted");
  await transfer(page, "drop", file("deed.pdf", "application/pdf", PDF));
  await expect(dialog(page)).toContainText(/Add exhibits.*deed\.pdf/);
  await agree(page, "Cancel");
  await expect.poll(() => page.evaluate(() => String(getSelection()))).toBe("Keep this.");
  expect((await office.ask(ann, "exhibits")).exhibits).toEqual([]);

  await press(page, "Import");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "deed.txt", mimeType: "text/plain", buffer: PDF });
  await press(page, "Import");
  await expect(dialog(page)).toContainText("It is a PDF");
  expect(await office.ask(ann, "documents")).toHaveLength(1);
  expect(await office.text(ann)).toBe("Keep this.");
});

test("files in Windows-1252 and UTF-16 are read rightly, dropped or imported", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  await transfer(page, "drop", file("old.txt", "text/plain", WESTERN));
  await expect.poll(() => office.text(ann)).toBe("Café “£400”\n");
  await expect(notices(page)).toContainText("Check its accented letters");

  await press(page, "Import");
  const buffer = Buffer.from("\ufeffПирс 🌊", "utf16le");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "wide.txt", mimeType: "text/plain", buffer });
  await agree(page, "Import");
  expect(await office.text(ann, "wide")).toBe("Пирс 🌊");
});

test("a hidden character cannot make a figure read backwards", async ({ office }) => {
  const [ann] = await office.found("Pay \u202e009\u202c pounds.");
  const page = await office.open(ann);
  await expect(sheet(page).getByTitle("right-to-left override")).toBeVisible();
  expect(await sheet(page).textContent()).not.toContain("\u202e");
  expect(String(await office.text(ann))).toContain("\u202e009");
});

test("an import tells of each file, though one among them is refused", async ({ office }) => {
  const [ann] = await office.found("Text.");
  await office.ask(ann, "filing", { make: { name: "M\u00fcller", text: "" } });
  const page = await office.open(ann);
  const files = {
    "old.txt": "caf\u00e9",
    [`${"n".repeat(2000)}.txt`]: "a",
    "Mu\u0308ller.txt": "b",
  };
  await press(page, "Import");
  await dialog(page)
    .locator("input[type=file]")
    .setInputFiles(
      Object.entries(files).map(([name, text]) => ({
        name,
        mimeType: "text/plain",
        buffer: Buffer.from(text, "latin1"),
      })),
    );
  await dialog(page).getByRole("button", { name: "Import", exact: true }).click();
  await expect(page.getByText(/n\.txt” could not be added\..*old\.txt/)).toBeVisible();
  const listed: { name: string }[] = await office.ask(ann, "documents");
  expect(listed.map(({ name }) => name.normalize()).sort()).toEqual([
    "Harbour story",
    "M\u00fcller",
    "M\u00fcller (2)",
    "old",
  ]);
});
