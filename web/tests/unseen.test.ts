// No character that is stored joins two figures, or hides one, wherever the text is shown.

import { spawnSync } from "node:child_process";
import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { withSigns } from "../src/text/unseen";
import { TIDELINE } from "./support/laptop";
import {
  DOCUMENT,
  downloaded,
  inputMethod,
  press,
  sheet,
  test,
  transfer,
  visit,
} from "./support/office";

const UNSEEN = [
  ..."\0\b\v\f\r\x1b\x7f\x85\xad\u200b\u200d\u2028\u2029\u2060\ufe0f\ufeff\ufff9\u{e0031}",
];
const FIGURES = `Pay ${UNSEEN.map((char) => `12${char}34`).join(" ")}.`;
const SIGNED = new RegExp(`Pay(\\s12[\u2400-\u241f•\ufffd]34){${UNSEEN.length}}`);
const HONEST =
  "می\u200cخواهم in\xaddemnity ไทย\u200bไทย ❤\ufe0f\u200d🔥 👩🏽\u200d⚖\ufe0f 1\ufe0f\u20e3";

test("the invisible characters that words and emoji need get no sign", () => {
  const flag = "🏴\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}";
  expect(withSigns(`${HONEST} ${flag}\r\n`)).toBe(`${HONEST} ${flag}\r\n`);
  expect(withSigns("1\u200d\ufe0f2 🏴\u{e0031}\u{e007f} a\u202eb")).toBe("1••2 🏴•• a•b");
});

test("every screen, paper and export has a sign between the figures", async ({ office }) => {
  const [ann] = await office.found(FIGURES);
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 0, to: 3, text: FIGURES };
  await office.ask(ann, "comments", { comment });
  const page = await office.open(ann);
  await expect(sheet(page)).toHaveText(SIGNED);
  await press(page, /^Comments/);
  await expect(page.locator(".remark p")).toHaveText(SIGNED);
  await press(page, "File");
  const word = unzipSync(await downloaded(page, "Export for Word"));
  expect(strFromU8(word["word/document.xml"])).toMatch(SIGNED);
  await press(page, "File");
  expect(String(await downloaded(page, "Export as Markdown"))).toMatch(SIGNED);
  await press(page, "File");
  expect(String(await downloaded(page, "Export as plain text"))).toBe(FIGURES);
  await expect(page.getByText(/another program may hide \(after “Pay 12”/)).toBeVisible();
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  expect(await page.locator("#printed").textContent()).toMatch(SIGNED);
  await page.evaluate(() => dispatchEvent(new Event("afterprint")));
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("Pay");
  await expect(page.locator(".hits li").first()).toContainText("12␀34 12␈34");
  expect(await office.text(ann)).toBe(FIGURES);
});

test("a terminal has a sign between the figures, and a program is warned", async ({ office }) => {
  test.skip(process.platform !== "linux", "it needs util-linux's `script`");
  const [ann] = await office.found(`${FIGURES}\r\n${HONEST}\r\n`);
  const cat = `${TIDELINE} --home ${ann.home} cat ${office.dossier} '${DOCUMENT}'`;
  const shown = String(spawnSync("script", ["-qec", `${cat} 2>/dev/null`, "/dev/null"]).stdout);
  expect(shown).toMatch(SIGNED);
  expect(shown).toContain(HONEST);
  const { stdout, stderr } = spawnSync("sh", ["-c", cat]);
  expect(String(stdout)).toContain(FIGURES);
  expect(String(stderr)).toContain("line 1: invisible characters");
  expect(String(stderr)).not.toContain("line 2");
});

test("a Windows line ending has no sign, and typing goes before it", async ({ office }) => {
  const [ann] = await office.found("Pay 12\r\nnow");
  const page = await office.open(ann);
  for (const key of ["Control+Home", "ArrowDown", "ArrowLeft"]) await page.keyboard.press(key);
  await page.keyboard.type("34");
  await expect.poll(() => office.text(ann)).toBe("Pay 1234\r\nnow");
  await expect(sheet(page)).not.toContainText("␍");
});

test("so does a word that is composed or pasted, and one key crosses or deletes the ending", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 12\r\nnow\r\nor never");
  const page = await office.open(ann);
  for (const key of ["Control+Home", "ArrowDown", "ArrowLeft"]) await page.keyboard.press(key);
  const method = await inputMethod(page);
  for (const word of ["3", "34"]) await method.compose(word);
  await method.commit("34");
  await expect.poll(() => office.text(ann)).toBe("Pay 1234\r\nnow\r\nor never");
  for (const key of ["ArrowRight", "End"]) await page.keyboard.press(key);
  // A click beyond the end of a line.
  await sheet(page).locator(".cm-line").nth(1).click();
  await transfer(page, "paste", { text: ", " });
  for (const key of ["ArrowRight", "Backspace"]) await page.keyboard.press(key);
  await expect.poll(() => office.text(ann)).toBe("Pay 1234\r\nnow, or never");
});

test("a comparison shows a character that is the whole of a change", async ({ office }) => {
  const [ann] = await office.found("Terms\r\nPay 1234\r\nnow\r\n");
  const page = await office.open(ann);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 13, insert: "\u200b" });
  await expect(sheet(page)).toContainText("12•34");
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("Pay");
  await expect(page.locator(".hits li")).toContainText("12•34");
  await expect(page.locator(".hits li")).not.toContainText("␍");
  await page.goBack();
  await visit(page, "History");
  await page.getByText("Compare").first().click();
  await expect(page.locator("ins")).toContainText("•");
});

test("a collision's wordings show a character that is all that tells them apart", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Pay 1234 now.", { Ben: "editor" });
  await ann.disconnect();
  await office.insert(ann, 6, "\u200b");
  await office.insert(ben, 6, "\r");
  await office.sync(ann, ben);
  const page = await office.open(ann);
  const card = page.locator(".collision");
  await expect(card.locator(".quote")).toHaveText(/^Pay 12(•␍|␍•)34 now.$/);
  await expect(card.getByRole("group", { name: "As you had it" })).toContainText("Pay 12•34");
  await expect(card.getByRole("group", { name: "As Ben had it" })).toContainText("Pay 12␍34");
  await press(page, "Edit…");
  await expect(page.getByLabel("Your wording")).toHaveValue(/^Pay 12(•␍|␍•)34 now.$/);
});
