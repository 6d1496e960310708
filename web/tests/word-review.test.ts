// A marked-up draft comes back from the other side, and goes out again.

import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { downloaded, press, sheet, test } from "./support/office";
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

test("an import shows the tracked changes and asks, and what is accepted names its proposer", async ({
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
    "Ben proposed in Word to replace “400” with “975”.",
  );
  await expect(page.getByText("1 comment will come too")).toBeVisible();
  await page.getByLabel("Accept them all").check();
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
  await expect(sheet(page)).toHaveText("🌊 Rent is 975");
  const threads: { at: number }[] = await office.ask(ann, "comments");
  expect(threads.sort((one, other) => one.at - other.at)).toMatchObject([
    { quote: "🌊", remarks: [{ text: "Cy commented in Word:\nToo high." }] },
    { quote: "975", remarks: [{ text: expect.stringMatching(/^Ben .*“400”.*accepted/) }] },
  ]);
});

test("a clause that is moved away from its typed numbers is reported, then and at the export", async ({
  office,
}) => {
  const [ann] = await office.found("Notes.");
  const page = await office.open(ann);
  const numbering =
    definition(1, level(0, "decimal", "%1.") + level(1, "decimal", "%1.%2")) + list(1);
  const body = ["Rent", "Monthly", "Term", "A year", "End"].map((it, nth) =>
    paragraph(run(it), numbered(nth % 2)),
  );
  await press(page, /^Import/);
  await page
    .getByLabel("Word, Markdown or text files")
    .setInputFiles(chosen(wordFile(body.join(""), { numbering })));
  await page.getByRole("dialog").getByRole("button", { name: "Import" }).click();
  await expect(sheet(page)).toContainText("2.1 A year");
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
