#!/usr/bin/env node
// A Japanese PDF whose font names one of the standard character maps is shown without its Japanese words. Search does not find
// them, and does not name the file, since its case number is text. Chinese and Korean files name such maps too.
// Promises: 73, 55, 56.
// Right result: the words are drawn and found, as poppler reads them. Drawing needs a Japanese font on the computer.
// Cause: web/src/exhibits/pdf.ts:26 gives pdf.js no cMapUrl, and its cmaps are not in the build.
// Fails with: the page is blank where it says
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, inkOf, line, pdf, search } from "../lib/papers.mjs";
const word = FAULT ? "賃貸借契約書" : "Leasehold";
const title = FAULT ? `BT /J 20 Tf 60 400 Td <${Buffer.from(word, "utf16le").swap16().toString("hex")}> Tj ET` : line(word, 400);
const objects = [
  "<</Type/Font/Subtype/Type0/BaseFont/HeiseiMin-W3/Encoding/UniJIS-UCS2-H/DescendantFonts[6 0 R]>>",
  "<</Type/Font/Subtype/CIDFontType0/BaseFont/HeiseiMin-W3/CIDSystemInfo<</Registry(Adobe)/Ordering(Japan1)/Supplement 2>>/FontDescriptor 7 0 R>>",
  "<</Type/FontDescriptor/FontName/HeiseiMin-W3/Flags 6/FontBBox[0 -200 1000 900]/ItalicAngle 0/Ascent 800/Descent -200/CapHeight 700/StemV 70>>",
];
verdict(await desk(async (d) => {
  const id = await attach(d, "a.pdf", pdf(line("No. 7") + title, { fonts: "/J 5 0 R", objects }));
  const [ink, { hits, gaps }] = [await inkOf(d, id, [0, 0.3, 1, 0.7]), await search(d, word)];
  return [!ink && `the page is blank where it says ${word}`, !hits.length && `a search for ${word} has no result, and names ${gaps.length} files as not read`].filter(Boolean);
}));
