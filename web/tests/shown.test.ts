// What is shown, exported and found is what is there.

import { spawnSync } from "node:child_process";
import { expect } from "@playwright/test";
import { fromHtml } from "../src/import/html";
import { saved } from "./support/formatted";
import { TIDELINE } from "./support/laptop";
import { DOCUMENT, downloaded, press, sheet, test, transfer, visit } from "./support/office";

test("an export as plain text says that struck words and numbers are lost", async ({ office }) => {
  const [ann] = await office.found(fromHtml("<ol start=7><li>We will <s>not</s> pay</ol>"));
  const page = await office.open(ann);
  await press(page, "File");
  expect(String(await downloaded(page, "Export as plain text"))).toBe("We will not pay");
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    /number of an item \(at the start\).*striking.*after “We will”/,
  );
});

test("so do `export` and `cat` on the command line", async ({ office }) => {
  const [ann] = await office.found(
    fromHtml("<p>Terms<p>We will <s>not</s><p>pay<ol><li>Rent</ol>"),
  );
  const { stderr } = spawnSync(TIDELINE, [
    "--home",
    ann.home,
    "export",
    office.dossier,
    `${office.folder}/out`,
  ]);
  expect(String(stderr)).toContain("in 2 lines, from line 2");
  const printed = spawnSync(TIDELINE, ["--home", ann.home, "cat", office.dossier, DOCUMENT]);
  expect(String(printed.stdout)).toBe("Terms\nWe will not\npay\nRent");
  expect(String(printed.stderr)).toContain("in 2 lines, from line 2");
});

test("a footnote that is pasted inside a sentence does not join it", async ({ office }) => {
  const [ann] = await office.found("We pay.");
  const page = await office.open(ann);
  await page.keyboard.press("ArrowLeft");
  const html = '<p> 400<a href="#_ftn1">1</a></p><div id=ftn1><p>Or 900</p></div>';
  await transfer(page, "paste", { html, text: "400" });
  await expect.poll(() => saved(office, ann)).toContain("note #1: Or 900");
});

test("the name of a document does not obey marks of direction", async ({ office }) => {
  const [ann] = await office.found("Text.");
  await office.ask(ann, "filing", { make: { name: "Invoice \u202e009", text: "" } });
  const page = await office.open(ann);
  await expect(page.getByRole("link", { name: "Invoice" })).toContainText("Invoice •009");
});

test("a comparison shows the end of a long stretch that was struck out", async ({ office }) => {
  const [ann] = await office.found(`${"Recital. ".repeat(40)}We pay 400.`);
  const [{ id }] = await office.ask(ann, "documents");
  const before = (await office.ask(ann, "status")).operations;
  const page = await office.open(ann);
  for (const key of ["Control+a", "Control+Shift+x"]) await page.keyboard.press(key);
  const reformatted = async () =>
    (await office.ask(ann, `history/${id}/${before}/1000000000`)).reformatted;
  await expect.poll(reformatted).toMatchObject([{ text: expect.stringMatching(/….*We pay 400/) }]);
});

test("a search finds words that a PDF breaks, and says if it could not read a page", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  const blank = await page.context().newPage();
  const sheets = ["The indem-<br>nity was", "never paid", "<div style='border:solid'></div>"];
  await blank.setContent(sheets.map((it) => `<div style="break-before:page">${it}</div>`).join(""));
  await office.ask(ann, "attach?name=Deed.pdf", new Blob([new Uint8Array(await blank.pdf())]));
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("indemnity was never");
  await expect(page.locator(".hits a")).toContainText(["Page 1 of Deed.pdf"]);
  await expect(page.getByText("Not searched: 1 PDF")).toBeVisible();
});

const MARKS = /[\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069]/;

test("no export or copy carries a mark of direction", async ({ office }) => {
  const [ann] = await office.found(
    fromHtml("<p>Pay <b>\u202e009\u202c</b><p>\u200f0\u200f0\u200f9"),
  );
  const page = await office.open(ann);
  for (const choice of ["Export as plain text", "Export as Markdown"]) {
    await press(page, "File");
    const file = String(await downloaded(page, choice));
    expect.soft(file, choice).not.toMatch(MARKS);
    expect.soft(file, choice).toMatch(/009[^]*009/);
  }
  for (const key of ["Shift+Home", "Control+a"]) {
    await sheet(page).press(key);
    const copied = await sheet(page).evaluate((sheet) => {
      const clipboardData = new DataTransfer();
      sheet.dispatchEvent(new ClipboardEvent("copy", { clipboardData, bubbles: true }));
      return clipboardData.getData("text/plain") + clipboardData.getData("text/html");
    });
    expect.soft(copied, key).not.toMatch(MARKS);
    expect.soft(copied, key).toContain("009");
  }
});

test("no screen obeys a mark of direction, wherever a colleague has put it", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Pay 400.", { Ben: "editor", Dee: "editor" });
  const page = await office.open(ann);
  const [{ id: document }] = await office.ask(ann, "documents");
  await Promise.all([ann, ben, dee].map((it) => it.disconnect()));
  await office.ask(ann, "edit", { document: DOCUMENT, at: 4, delete: 3, insert: "700" });
  await office.ask(ann, "revoke", { who: dee.key });
  await office.ask(ben, "edit", { document: DOCUMENT, at: 4, delete: 3, insert: "\u202e009" });
  await office.ask(ben, "filing", { rename: { document, name: "Lease \u202e009" } });
  await office.sync(dee, ben);
  await office.ask(dee, "edit", { document: "Lease \u202e009", at: 0, insert: "\u202e001. " });
  await office.ask(dee, "filing", { make: { name: "Memo \u202e002", text: "\u202e003" } });
  await office.sync(ben, dee);
  await office.sync(ben, ann);
  const drawn = () =>
    page.evaluate(() => {
      const boxes = window.document.querySelectorAll<HTMLInputElement>("input, textarea");
      const { title, body } = window.document;
      return [title, body.textContent, ...Array.from(boxes, (it) => it.value)].join();
    });
  await press(page, "Edit…");
  await expect(page.getByLabel("Your wording")).toBeVisible();
  expect.soft(await drawn(), "the desk").not.toMatch(MARKS);
  for (const [screen, sign] of Object.entries({ Excluded: "001", People: "Dee" })) {
    await visit(page, screen);
    await expect(page.getByRole("main")).toContainText(sign);
    expect.soft(await drawn(), screen).not.toMatch(MARKS);
  }
});

test("long comments are fetched and drawn a little at a time, so that none freezes the page", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = {
    document,
    operations: 1e9,
    from: 0,
    to: 4,
    text: `${"@Ann".repeat(16_000)} End`,
  };
  for (let count = 0; count < 3; count++) await office.ask(ann, "comments", { comment });
  expect.soft((await office.ask(ann, "comments?limit=100")).length).toBe(2);
  const page = await office.open(ann);
  await press(page, /^Comments/);
  const remark = page.locator(".remark p").last();
  await expect(remark).toContainText("@Ann");
  expect((await remark.textContent())!.length).toBeLessThan(1000);
  await press(page, "Read on");
  await expect(remark).toHaveText(comment.text);
  expect(await remark.locator("*").count()).toBeLessThan(100);
});

test("comments that are out of sight are not laid out, however short each is", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 0, to: 4, text: "aא\n".repeat(160) };
  for (let count = 0; count < 40; count++) await office.ask(ann, "comments", { comment });
  const page = await office.open(ann);
  await press(page, /^Comments/);
  const remarks = page.locator(".remark p");
  await expect(remarks).toHaveCount(40);
  const height = (remark: Element) => remark.clientHeight;
  await expect.poll(() => remarks.first().evaluate(height)).toBeGreaterThan(1000);
  expect(await remarks.last().evaluate(height)).toBeLessThan(1000);
});

const OVERDRAWN = "היתרה היא \u200e-500";

test("an export, a print or a copy says where it leaves out marks of direction", async ({
  office,
}) => {
  const [ann] = await office.found(OVERDRAWN);
  const page = await office.open(ann);
  const fromMenu = (choice: string) => press(page, "File").then(() => press(page, choice));
  await page.evaluate(() => (window.print = () => {}));
  for (const send of [
    () => fromMenu("Export for Word"),
    () => fromMenu("Export as Markdown"),
    () => fromMenu("Export as plain text"),
    () => fromMenu("Print…"),
    () => sheet(page).press("Control+c"),
    () => sheet(page).press("Control+x"),
  ]) {
    await send();
    await expect(page.getByText(/a mark of direction.*after “היתרה היא”/)).toBeVisible();
    await press(page, "Dismiss");
  }
});

test("words that are dragged stay struck though they have a mark of direction", async ({
  office,
}) => {
  const [ann] = await office.found(fromHtml("<p><s>not\u200e</s><p>We pay"));
  const page = await office.open(ann);
  for (const key of ["Control+Home", "Shift+End"]) await page.keyboard.press(key);
  await sheet(page).evaluate((sheet) => {
    const { right, top } = sheet.lastElementChild!.getBoundingClientRect();
    const [dataTransfer, point] = [new DataTransfer(), { clientX: right, clientY: top + 10 }];
    for (const type of ["dragstart", "drop"])
      sheet.dispatchEvent(
        new DragEvent(type, { dataTransfer, bubbles: true, cancelable: true, ...point }),
      );
  });
  await expect.poll(() => office.text(ann)).toContain("paynot");
  expect((await saved(office, ann)).at(-1)).toMatch(/strike.*not\u200e/);
});

test("a mark of direction that is pasted into a box is not obeyed there", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  for (const key of ["Control+a", "Control+Alt+m"]) await page.keyboard.press(key);
  const box = page.getByLabel("Your comment");
  await box.fill("Pay .");
  await box.press("ArrowLeft");
  await page.keyboard.insertText("\u202e009\u202c");
  await page.keyboard.insertText(" now");
  await expect(box).toHaveValue("Pay 009 now.");
});

test("a search draws only so many of the comments that it finds, and says so", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 0, to: 4, text: "Rent" };
  for (let round = 0; round < 10; round++)
    await Promise.all(Array.from({ length: 21 }, () => office.ask(ann, "comments", { comment })));
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByLabel("Search the dossier").fill("rent");
  await expect(page.getByText("The first 200 results")).toBeVisible();
  await expect(page.locator(".hits li")).toHaveCount(200);
});
