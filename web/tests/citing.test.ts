import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { agree, dialog, downloaded, press, sheet, test, visit } from "./support/office";

test("a match in another dossier's long PDF is shown on its page, which can be cited", async ({
  office,
}) => {
  const [ann] = await office.found("See the deed");
  await ann.ask("dossiers", { name: "Another" });
  const page = await office.browse(ann);
  const blank = await page.context().newPage();
  await blank.setContent(
    `<p style="break-after: page">Deed of sale</p><p>The pier is old.</p><p>Signed at the <b>pi</b>er by Okafor.</p>`,
  );
  // Its cross-references stay true, since all that is added comes after them.
  const pdf = await blank.pdf();
  const ending = pdf.subarray(pdf.lastIndexOf("startxref"));
  const file = Buffer.concat([pdf, Buffer.alloc(8 << 20, "%\n"), ending]);
  await blank.close();
  await office.ask(ann, "attach?name=Deed.pdf", new Blob([new Uint8Array(file)]));
  let read = 0;
  page.on("response", (it) => {
    if (it.url().includes("/content")) read += Number(it.headers()["content-length"]);
  });

  await page.getByLabel("Filter the dossiers").fill("pier");
  await page.keyboard.press("Enter");
  await expect(page.locator(".hits li")).toHaveText([/harbour sale · Page 2 of Deed/, /Page 2/]);
  await page.locator(".hits a").last().click();
  await expect(page.locator(".page-words mark")).toHaveText(["pi", "er"]);
  expect(read).toBeLessThan(2 << 20);
  const width = async (selector: string) =>
    (await page.locator(selector).first().boundingBox())?.width;
  const [paper, word] = [(await width("canvas"))!, (await width(".page-words mark"))!];
  await press(page, "Zoom in");
  await expect.poll(() => width("canvas")).toBeCloseTo(1.25 * paper, 0);
  expect((await width(".page-words mark"))! / word).toBeCloseTo(1.25, 1);
  await page.getByText("The pier is old.").click({ clickCount: 3 });
  expect(await page.evaluate(() => `${getSelection()}`.trim())).toBe("The pier is old.");

  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await press(page, "Cite this page");
  await expect(page.getByText("Copied.")).toBeVisible();
  const address = await page.evaluate(() => navigator.clipboard.readText());
  await visit(page, "Harbour story");
  await expect(sheet(page)).toHaveText("See the deed");
  await sheet(page).getByText("See the deed").click({ clickCount: 3 });
  await page.keyboard.press("Control+k");
  await dialog(page).getByLabel("Address").fill(address);
  await agree(page, "Apply");
  const exported = async (kind: string) => {
    await press(page, "File");
    return downloaded(page, kind);
  };
  expect(`${await exported("Export as plain text")}`).toBe("See the deed [Deed.pdf, p. 2]");
  expect(`${await exported("Export as Markdown")}`).toMatch(/#page=2>\) \\\[Deed.pdf, p. 2\\\]$/);
  const body = unzipSync(await exported("Export for Word"))["word/document.xml"];
  expect(strFromU8(body)).toContain(" [Deed.pdf, p. 2]");
  await sheet(page).locator(".link").click();
  await visit(page, "Open the exhibit at page 2");
  await expect(page.locator(".page-words")).toContainText("The pier is old.");
});
