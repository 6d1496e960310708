// A marked-up draft comes back from the other side, and goes out again.

import { expect, type Page } from "@playwright/test";
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import { fromDocx } from "../src/import/docx";
import type { Laptop } from "./support/laptop";
import {
  agree,
  dialog,
  DOCUMENT,
  downloaded,
  type Office,
  press,
  sheet,
  test,
  visit,
} from "./support/office";
import {
  definition,
  level,
  list,
  numbered,
  paragraph,
  run,
  TRACKED,
  wordFile,
} from "./support/word";

const CHANGE = `<w:del ${TRACKED}><w:r><w:delText>400</w:delText></w:r></w:del><w:ins ${TRACKED}>${run("975")}</w:ins>`;
const chosen = (bytes: Uint8Array) => ({
  name: "lease.docx",
  mimeType: "",
  buffer: Buffer.from(bytes),
});

async function bringIn(page: Page, bytes: Uint8Array, into: RegExp) {
  await press(page, /^Import/);
  await page.getByLabel("Word, Markdown or text files").setInputFiles(chosen(bytes));
  await expect(page.getByLabel("Bring it into").locator(":checked")).toHaveText(into);
  await dialog(page).getByRole("button", { name: "Import" }).click();
  await expect(dialog(page)).toBeHidden();
}

test("tracked changes come in as suggestions, under the names that the file claims", async ({
  office,
}) => {
  const [ann] = await office.found("Notes.");
  const page = await office.open(ann);
  const comments = `<w:comment w:id="0" w:author="Cy">${paragraph(run("Too high."))}</w:comment>`;
  await press(page, /^Import/);
  await page
    .getByLabel("Word, Markdown or text files")
    .setInputFiles(chosen(wordFile(paragraph(run("🌊 Rent is ") + CHANGE), { comments })));
  await expect(page.getByLabel("The tracked changes")).toHaveText(
    "“Ben”: replace “400” with “975”",
  );
  await expect(page.getByText("has 1 tracked change and 1 comment")).toBeVisible();
  await dialog(page).getByRole("button", { name: "Import" }).click();
  await expect(page.locator(".suggestion")).toContainText(/“Ben”.*Ann/);
  expect(await office.text(ann, "lease")).toBe("🌊 Rent is 400");
  expect(await office.ask(ann, "comments")).toMatchObject([
    { quote: "🌊", remarks: [{ text: "Too high.", claimed_author: "Cy" }] },
  ]);
  await page.locator(".suggestion").getByRole("button", { name: "Accept" }).click();
  await expect(sheet(page)).toHaveText("🌊 Rent is 975");
});

test("a file comes back into the document that it left, though that has changed, and only once", async ({
  office,
}) => {
  const [ann] = await office.found("Rent is 400\nThe term is a year.\nPets are welcome.");
  const suggest = { document: DOCUMENT, at: 26, delete: 4, insert: "month" };
  await office.ask(ann, "suggestions", suggest);
  const page = await office.open(ann);
  await expect(page.locator(".suggestion")).toHaveCount(1);
  await press(page, "File");
  const file = unzipSync(await downloaded(page, "Export with suggestions and comments (.docx)"));
  const sent = strFromU8(file["word/document.xml"]);
  expect(sent).toMatch(/<w:del [^>]*w:author="Ann".*year.*<w:ins [^>]*w:author="Ann".*month/);
  const returned = sent.replace("400</w:t></w:r>", `</w:t></w:r>${CHANGE}`);
  file["word/document.xml"] = strToU8(returned.replace("are welcome", "are forbidden"));

  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, insert: "Deposit is 400\n" });
  await bringIn(page, zipSync(file), /which it was exported from/);
  await expect(page.getByText("2 suggestions and 0 comments came in")).toBeVisible();
  await expect(page.locator(".suggestion", { hasText: "forbidden" })).toContainText("tracking off");
  await bringIn(page, zipSync(file), /which it was exported from/);
  await expect(page.getByText("0 suggestions and 0 comments came in")).toBeVisible();
  await expect(page.locator(".suggestion")).toHaveCount(3);
  await press(page, "Answer all");
  await press(page, "Accept all…");
  await agree(page, "Accept all");
  await expect
    .poll(() => office.text(ann))
    .toBe("Deposit is 400\nRent is 975\nThe term is a month.\nPets are forbidden.");
});

async function sentOut(page: Page, button: string) {
  await press(page, "File");
  return unzipSync(await downloaded(page, button));
}

test("a change that was rejected comes in again if the other side makes it in the next draft", async ({
  office,
}) => {
  const [ann] = await office.found("Rent is 400");
  const page = await office.open(ann);
  for (let round = 0; round < 2; round++) {
    const file = await sentOut(page, "Export for Word");
    const sent = strFromU8(file["word/document.xml"]);
    file["word/document.xml"] = strToU8(sent.replace("400</w:t></w:r>", `</w:t></w:r>${CHANGE}`));
    await bringIn(page, zipSync(file), /which it was exported from/);
    const { listed } = await office.ask(ann, "suggestions");
    expect(listed).toMatchObject([{ was: "400", insert: "975" }]);
    await office.ask(ann, "answers", { suggestions: [listed[0].op], accept: false });
    await bringIn(page, zipSync(file), /which it was exported from/);
    expect((await office.ask(ann, "suggestions")).total).toBe(0);
  }
});

/** Ann and Ben have four suggestions, which touch in pairs. */
async function withTouchingSuggestions(office: Office) {
  const [ann, ben] = await office.found("Rent is 400.\nNo pets.", { Ben: "editor" });
  const suggest = (laptop: Laptop, at: number, length: number, insert: string) =>
    office.ask(laptop, "suggestions", { document: DOCUMENT, at, delete: length, insert });
  await suggest(ann, 8, 3, "975");
  await suggest(ben, 11, 0, " pounds");
  await suggest(ben, 13, 2, "Small");
  await suggest(ben, 15, 0, " quiet");
  await office.sync(ann, ben);
  const page = await office.open(ann);
  await expect(page.locator(".suggestion")).toHaveCount(4);
  const file = await sentOut(page, "Export with suggestions and comments (.docx)");
  return { ann, page, file };
}

async function withAllAccepted(office: Office, laptop: Laptop) {
  const { listed } = await office.ask(laptop, "suggestions");
  const suggestions = listed.map(({ op }: { op: string }) => op);
  await office.ask(laptop, "answers", { suggestions, accept: true });
  return office.text(laptop);
}

test("suggestions that touch do not come back as new ones", async ({ office }) => {
  const { ann, page, file } = await withTouchingSuggestions(office);
  await bringIn(page, zipSync(file), /which it was exported from/);
  const { total } = await office.ask(ann, "suggestions");
  expect(total).toBe(4);
});

test("nor does one in the midst of which the other side has typed", async ({ office }) => {
  const { ann, page, file } = await withTouchingSuggestions(office);
  const typed = `</w:del><w:ins w:id="99" w:author="Cy">${run("about ")}</w:ins>`;
  const sent = strFromU8(file["word/document.xml"]);
  file["word/document.xml"] = strToU8(sent.replace("</w:del>", typed));
  await bringIn(page, zipSync(file), /which it was exported from/);
  const { total } = await office.ask(ann, "suggestions");
  expect(total).toBe(5);
  await bringIn(page, zipSync(file), /which it was exported from/);
  expect(await withAllAccepted(office, ann)).toBe("Rent is about 975 pounds.\nSmall quiet pets.");
});

test("words that the other side types within suggested ones keep their place", async ({
  office,
}) => {
  const { ann, page, file } = await withTouchingSuggestions(office);
  const within = (before: string, typed: string, after: string, name: string) =>
    `>${before}</w:t></w:r></w:ins><w:ins w:id="98" w:author="Cy">${run(typed)}</w:ins>` +
    `<w:ins w:id="99" w:author="${name}"><w:r><w:t>${after}<`;
  const sent = strFromU8(file["word/document.xml"]);
  const authorOf = (words: string) =>
    /w:author="([^"]*)"(?!.*w:author)/.exec(sent.slice(0, sent.indexOf(`>${words}<`)))![1];
  file["word/document.xml"] = strToU8(
    sent.replace(">975<", within("9", ",", "75", authorOf("975"))),
  );
  for (let round = 0; round < 2; round++)
    await bringIn(page, zipSync(file), /which it was exported from/);
  expect(await withAllAccepted(office, ann)).toBe("Rent is 9,75 pounds.\nSmall quiet pets.");
});

test("two versions leave as a redline, with each change under its author's name", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Rent is 400 a month.", { Ben: "editor" });
  const { operations } = await office.ask(ann, "status");
  await office.ask(ben, "edit", { document: DOCUMENT, at: 8, delete: 3, insert: "975" });
  await office.sync(ann, ben);
  const page = await office.open(ann);
  await visit(page, "History");
  await press(page, "Compare");
  await page.getByRole("slider", { name: "From" }).fill(String(operations));
  await expect(page.locator("del")).toHaveText("400");
  const file = await downloaded(page, "Redline for Word");
  expect(await fromDocx(new Uint8Array(file))).toMatchObject({
    text: "Rent is 400 a month.",
    tracked: [{ from: 8, to: 11, insert: "975", by: { name: "Ben" } }],
  });
});

test("a clause that is moved away from its typed numbers is reported, then and at the export", async ({
  office,
}) => {
  const [ann] = await office.found("Notes.");
  const page = await office.open(ann);
  const numbering =
    definition(1, level(0, "decimal", "%1.") + level(1, "decimal", "%1.%2.")) + list(1);
  const body = ["Rent", "Monthly", "Term", "A year", "End"].map((it, nth) =>
    paragraph(run(it), numbered(nth % 2)),
  );
  await press(page, /^Import/);
  await page
    .getByLabel("Word, Markdown or text files")
    .setInputFiles(chosen(wordFile(body.join(""), { numbering })));
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
  await expect(sheet(page)).toContainText("2.1. A year");
  const keys =
    "Control+Home ArrowDown ArrowDown Shift+ArrowDown Shift+ArrowDown Control+x Control+Home Control+v";
  for (const key of keys.split(" ")) await sheet(page).press(key);
  await expect(page.getByText("out of order: 2.1 after 1, 1.1 after 2")).toBeVisible();
  await page.reload();
  await press(page, "File");
  const file = unzipSync(await downloaded(page, "Export for Word"));
  expect(strFromU8(file["word/document.xml"])).toMatch(/Term.*2\.1.*Rent/);
  await expect(page.getByText("out of order: 2.1 after 1, 1.1 after 2")).toBeVisible();
});

test("a paragraph's direction lasts through typing, a copy and an export, and can be reversed", async ({
  office,
}) => {
  const [ann] = await office.found("Notes.");
  const page = await office.open(ann);
  await press(page, /^Import/);
  const body = paragraph(run("Alpha תשלם Beta"), "<w:bidi/>") + paragraph(run("End"));
  await page.getByLabel("Word, Markdown or text files").setInputFiles(chosen(wordFile(body)));
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
  const leftward = sheet(page).locator(".cm-line[dir=rtl]");
  await expect(leftward).toHaveText("Alpha תשלם Beta");
  const keys = "Control+Home X Control+c Control+End Control+v";
  for (const key of keys.split(" ")) await sheet(page).press(key);
  await expect(leftward).toHaveText(["XAlpha תשלם Beta", "XAlpha תשלם Beta"]);
  await press(page, "File");
  const file = unzipSync(await downloaded(page, "Export for Word"));
  expect(strFromU8(file["word/document.xml"]).match(/<w:bidi\/>/g)).toHaveLength(2);
  await sheet(page).press("Control+Home");
  await press(page, "Format");
  await page.getByText("Reverse the direction").click();
  await expect(sheet(page).locator(".cm-line").first()).toHaveAttribute("dir", "ltr");
});

test("a text that begins with U+FEFF still does after an export and an import", async ({
  office,
}) => {
  const [ann] = await office.found("\ufeffRent 400");
  const page = await office.open(ann);
  await press(page, "File");
  const buffer = await downloaded(page, "Export as plain text");
  await press(page, /^Import/);
  await page
    .getByLabel("Word, Markdown or text files")
    .setInputFiles({ ...chosen(buffer), name: "copy.txt" });
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
  await expect(page.getByRole("heading", { name: "copy" })).toBeVisible();
  await press(page, "File");
  expect((await downloaded(page, "Export as plain text")).toString()).toBe("\ufeff\ufeffRent 400");
});
