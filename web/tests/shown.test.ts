// What is shown, exported and found is what is there.

import { spawnSync } from "node:child_process";
import { expect } from "@playwright/test";
import { fromHtml } from "../src/import/html";
import { saved } from "./support/formatted";
import { TIDELINE } from "./support/laptop";
import { DOCUMENT, downloaded, press, test, transfer, visit } from "./support/office";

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
