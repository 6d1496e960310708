// An export carries what the document says, and says what it leaves out.

import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import mammoth from "mammoth";
import type { Span } from "../src/format/formatting";
import { fromHtml } from "../src/import/html";
import { downloaded, press, test } from "./support/office";

test("comments go to Word only when they are asked for, and on their words", async ({ office }) => {
  const [ann] = await office.found(fromHtml("<p>🌊 Terms<table><tr><td>Pay <b>3,0</b>00<td>now"));
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 12, to: 17, text: "Too <low>" };
  await office.ask(ann, "comments", { comment });
  const [{ id: thread }] = await office.ask(ann, "comments");
  await office.ask(ann, "comments", { reply: { thread, text: "Agreed" } });
  const page = await office.open(ann);
  await expect(page.getByRole("button", { name: "Comments 1" })).toBeVisible();
  await press(page, "File");
  expect(unzipSync(await downloaded(page, "Export for Word"))["word/comments.xml"]).toBeUndefined();
  await expect(page.getByText("Left out: 1 comment")).toBeVisible();

  await press(page, "File");
  const buffer = await downloaded(page, "Export with comments (.docx)");
  const body = strFromU8(unzipSync(buffer)["word/document.xml"]);
  const [, words] = /<w:commentRangeStart w:id="0"\/>(.*)<w:commentRangeEnd w:id="0"/.exec(body)!;
  expect(words.replace(/<[^>]*>/g, "")).toBe("3,000");
  const { value } = await mammoth.convertToHtml(
    { buffer },
    { styleMap: "comment-reference => sup" },
  );
  expect(value).toMatch(/Too &lt;low&gt;.*Agreed/);
});

test("a footnote whose reference was deleted is left out, and the user is told", async ({
  office,
}) => {
  const [ann] = await office.found(fromHtml("<p>Signed<p data-style='note a'>See section 25"));
  const page = await office.open(ann);
  for (const choice of ["Export for Word", "Export as Markdown"]) {
    await press(page, "File");
    const file = await downloaded(page, choice);
    const text = /Word/.test(choice)
      ? (await mammoth.extractRawText({ buffer: file })).value
      : file;
    expect(String(text).trim()).toBe("Signed");
    await expect(page.getByText("the footnote “See section 25”")).toBeVisible();
    await press(page, "Dismiss");
  }
});

test("paper numbers a footnote of two paragraphs once", async ({ office }) => {
  const spans: Span[] = [
    { attribute: "note", from: 2, to: 3, value: "a" },
    { attribute: "note", from: 4, to: 5, value: "b" },
    { attribute: "paragraph", from: 5, to: 6, value: "note a" },
    { attribute: "paragraph", from: 7, to: 8, value: "note a" },
    { attribute: "paragraph", from: 9, to: 10, value: "note b" },
  ];
  const [ann] = await office.found({ text: "A†B†\nx\ny\nz", spans });
  const page = await office.open(ann);
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await expect(page.locator("#printed .footnote")).toHaveText(["x", "y", "z"]);
  await expect(page.locator("#printed [data-label]")).toHaveText(["x", "z"]);
});
