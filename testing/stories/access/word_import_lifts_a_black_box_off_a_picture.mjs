#!/usr/bin/env node
// A black box that is grouped with a picture in Word, to cover a face or a name, is dropped, and the picture comes in uncovered.
// The import says nothing, though it does report a shape that stands alone.
// Promise: 57.
// Right result: the covered part is not shown or printed. As a document here cannot hold a shape, a notice that one was left out will do.
// Cause: web/src/import/docx-body.ts:333-334 report a shape only if its drawing has no picture.
// Needs: libreoffice, poppler
// Fails with: what the black box covered is shown and printed. Notice
import { writeFileSync } from "node:fs";
import { desk, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { boxOf, isBlue, isRed, layOut, open, picture, pixelsOf, print, withPicture } from "../lib/papers.mjs";
const [D, M] = ["http://schemas.openxmlformats.org/drawingml/2006", "http://schemas.microsoft.com/office/word/2010"];
const place = (x, width, more = "") => `<a:xfrm><a:off x="${x}" y="0"/><a:ext cx="${width}" cy="1000000"/>${more}</a:xfrm>`;
const photo = `<pic:pic xmlns:pic="${D}/picture"><pic:nvPicPr><pic:cNvPr id="2" name="P"/><pic:cNvPicPr/></pic:nvPicPr><pic:blipFill><a:blip r:embed="pic"/><a:stretch><a:fillRect/></a:stretch></pic:blipFill><pic:spPr>${place(0, 2000000)}<a:prstGeom prst="rect"/></pic:spPr></pic:pic>`;
const cover = `<wps:wsp xmlns:wps="${M}/wordprocessingShape"><wps:cNvPr id="3" name="B"/><wps:cNvSpPr/><wps:spPr>${place(900000, 1100000)}<a:prstGeom prst="rect"/><a:solidFill><a:srgbClr val="000000"/></a:solidFill></wps:spPr><wps:bodyPr/></wps:wsp>`;
const group = `<w:r><w:drawing><wp:inline xmlns:wp="${D}/wordprocessingDrawing"><wp:extent cx="2000000" cy="1000000"/><wp:docPr id="1" name="G"/><a:graphic xmlns:a="${D}/main"><a:graphicData uri="${M}/wordprocessingGroup"><wpg:wgp xmlns:wpg="${M}/wordprocessingGroup"><wpg:cNvGrpSpPr/><wpg:grpSpPr>${place(0, 2000000, '<a:chOff x="0" y="0"/><a:chExt cx="2000000" cy="1000000"/>')}</wpg:grpSpPr>${photo}${FAULT ? cover : ""}</wpg:wgp></a:graphicData></a:graphic></wp:inline></w:drawing></w:r>`;
verdict(await desk(async (d) => {
  const file = withPicture(para(run("See below.")) + para(group), await picture(d, 400, 200, [["blue", 0, 0, 400, 200], [FAULT ? "red" : "black", 240, 40, 120, 120]]));
  writeFileSync(`${d.place}/story.docx`, file);
  const before = pixelsOf(layOut(d, `${d.place}/story.docx`));
  if (boxOf(before, isRed) || !boxOf(before, isBlue)) throw new Error("LibreOffice does not show the picture covered");
  const { id, notice } = await d.bring("story.docx", file);
  if (/shape|picture/.test(notice)) return [];
  await open(d, id);
  await d.page.locator(".frame img").waitFor();
  return boxOf(pixelsOf(await print(d)), isRed) ? [`what the black box covered is shown and printed. Notice: "${notice}"`] : [];
}));
