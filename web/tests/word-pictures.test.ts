// What Word had cropped from a picture never reaches the dossier.

import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { inLine, photo, withPicture } from "./support/drawings";
import { agree, downloaded, press, sheet, test } from "./support/office";
import { paragraph, run } from "./support/word";

test("a picture is stored as Word showed it: cropped, mirrored and turned", async ({ office }) => {
  const [ann] = await office.found("The pier");
  const page = await office.open(ann);
  const png = await page.evaluate(async () => {
    const context = new OffscreenCanvas(80, 20).getContext("2d")!;
    for (const [index, fillStyle] of ["#00f", "#0f0", "#f00"].entries())
      Object.assign(context, { fillStyle }).fillRect(20 * index, 0, 80, 20);
    return [...new Uint8Array(await (await context.canvas.convertToBlob()).arrayBuffer())];
  });
  const shown = photo({ fill: '<a:srcRect r="50000"/>', turn: 'rot="5400000" flipH="1"' });
  const sliver = photo({ fill: '<a:srcRect r="99999"/>' });
  const body = paragraph(run("See") + inLine(shown) + inLine(sliver));
  const buffer = Buffer.from(withPicture(body, new Uint8Array(png)));
  await press(page, "Import");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "scan.docx", mimeType: "application/zip", buffer });
  await agree(page, "Import");

  const image = sheet(page).locator(".picture img[alt=Picture]");
  await expect(image).toHaveJSProperty("naturalHeight", 40);
  await expect(image).toHaveJSProperty("naturalWidth", 20);
  const colours = await image.evaluate((it: HTMLImageElement) => {
    const context = new OffscreenCanvas(20, 40).getContext("2d")!;
    context.drawImage(it, 0, 0);
    const { data } = context.getImageData(0, 0, 20, 40);
    return [
      ...new Set(Array.from({ length: 800 }, (_, at) => data.slice(4 * at, 4 * at + 3).join())),
    ];
  });
  expect(colours).toEqual(["0,255,0", "0,0,255"]);
  await expect(sheet(page).locator(".picture")).toHaveCount(1);
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    /the stretching of a picture.*a picture that could not be cropped or turned/,
  );
});

test("a picture keeps its size, on screen and back in Word", async ({ office }) => {
  const [ann] = await office.found("The pier");
  const page = await office.open(ann);
  const png = await page.evaluate(async () => {
    const { canvas } = new OffscreenCanvas(900, 900).getContext("2d")!;
    return [...new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer())];
  });
  const buffer = Buffer.from(withPicture(paragraph(inLine(photo())), new Uint8Array(png)));
  await press(page, "Import");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "logo.docx", mimeType: "application/zip", buffer });
  await agree(page, "Import");
  // The drawing is 100 points wide.
  await expect(sheet(page).locator(".picture img[alt=Picture]")).toHaveCSS("width", "133px");
  await press(page, "File");
  const body = strFromU8(unzipSync(await downloaded(page, "Export for Word"))["word/document.xml"]);
  expect(body).toContain('<wp:extent cx="1266825" cy="1266825"/>');
});
