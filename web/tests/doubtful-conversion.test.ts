// Sources whose words or figures could be read in two ways. Each is read as it was shown, or reported.

import { expect, test } from "@playwright/test";
import { fromHtml } from "../src/import/html";
import { fromMarkdown } from "../src/import/markdown";
import { lines } from "./support/formatted";
import {
  cell,
  DECIMAL,
  definition,
  level,
  list,
  numbered,
  paragraph,
  readWord,
  run,
  TRACKED,
} from "./support/word";

const lost = (html: string) =>
  fromHtml(html)
    .losses.map(({ what }) => what)
    .join();
const told = async (body: string) => (await readWord(body)).cautions.join();
const styled = (style: string) => `10<span style="${style}">6</span>`;

test("a paste: digits are parted by a gap that was seen, and by no other", () => {
  for (const style of [
    "display:inline-block;width:80px",
    "margin-inline-start:2em",
    "padding:0 1em",
  ])
    expect.soft(fromHtml(styled(style)).text, style).toBe("10 6");
  for (const style of ["padding:1px", "margin:8px 0", "vertical-align:baseline;border:0"])
    expect.soft(fromHtml(styled(style)), style).toMatchObject({ text: "106", losses: [] });
});

test("a paste: digits that a style may have raised or boxed are reported", () => {
  for (const style of [
    "vertical-align:5px",
    "vertical-align:top;font-size:60%",
    "position:relative;top:-0.5em",
    "position:relative;bottom:1ex",
    "font-variant-position:super",
    "border-left:1px solid",
  ])
    expect
      .soft(fromHtml(styled(style)).losses, style)
      .toEqual([{ what: expect.stringContaining("raised"), after: "10" }]);
  expect.soft(lost("45<sup>o</sup>")).toContain("raising");
});

test("a paste: a number that an item may not have shown is reported", () => {
  expect.soft(lost('<ol><li style="display:flex">4.1 Rent</ol>')).toContain("an item's number");
  expect.soft(lost("<ol start=-2><li>Rent</ol>")).toContain("below 0");
  expect.soft(lost('<ol style="list-style:inside hebrew"><li>Rent</ol>')).toContain("hebrew");
});

test("a paste: columns, an order and words that cannot be kept are reported", () => {
  expect.soft(lost('<div style="display:table-row"><b></b><b>900</b></div>')).toContain("columns");
  expect
    .soft(lost('<p style="display:grid;grid-template-columns:1fr 1fr"><b>900'))
    .toContain("columns");
  expect
    .soft(lost('<p style="display:flex;flex-direction:row-reverse"><b>12</b><b>34</b>'))
    .toContain("style");
  expect
    .soft(lost('<a href="#fn1">the price of 400</a><p id=fn1>Note'))
    .toContain("words of a link");
  expect
    .soft(lost("<table><tr><td>100<td>20<tr><td>City<td>300<td>40</table>"))
    .toContain("first row");
  expect.soft(lost("will <dialog>not</dialog> pay")).toBe("hidden text");
});

test("a paste: a comment that is copied from this editor is not called hidden", () => {
  const style =
    "content-visibility:auto;contain-intrinsic-block-size:auto 3rem;color:hsl(0 0% 10%)";
  expect(lost(`<p style="${style}">Say 400`)).toBe("");
});

test("Markdown: words that are taken for an address, a title or a language are reported", () => {
  const lost = (source: string) =>
    fromMarkdown(source)
      .losses.map(({ what }) => what)
      .join();
  expect.soft(lost("Under clause [4](a)")).toContain("“a”");
  expect.soft(lost('[Pay](https://example.org "only 400")')).toContain("“only 400”");
  expect.soft(lost("```400 is owed\nx\n```")).toContain("“400 is owed”");
  expect.soft(lost("[Pay](https://example.org)\n\n```sh\nx\n```")).toBe("");
});

test("Word: words that their colour or size hides are reported, with their place", async () => {
  const around = (properties: string) => paragraph(run("We will ") + run("not", properties));
  const white = '<w:color w:val="FFFFFF"/>';
  for (const properties of [white, '<w:sz w:val="2"/>', '<w:highlight w:val="black"/>'])
    expect
      .soft(await told(around(properties)))
      .toContain("hidden the next words (after “We will”)");
  const heading = `<w:tc><w:tcPr><w:shd w:fill="1F3864"/></w:tcPr>${paragraph(run("Owed", white) + run("!"))}</w:tc>`;
  expect.soft(await told(`<w:tbl><w:tr>${heading}</w:tr></w:tbl>`)).not.toContain("hidden");
});

test("Word: a clause keeps its label in capitals, and its number when it has nothing to join", async () => {
  const capitals =
    definition(1, level(0, "lowerLetter", "(%1)", "<w:rPr><w:caps/></w:rPr>")) + list(1);
  const [rent, term] = ["Rent", "Term"].map((it) => run(it));
  expect
    .soft(lines(await readWord(paragraph(rent, numbered()), { numbering: capitals })))
    .toEqual(["(A) Rent"]);
  const joining = paragraph(rent, `${numbered()}<w:rPr><w:del ${TRACKED}/></w:rPr>`);
  const body = `${joining}<w:tbl><w:tr>${cell("9")}</w:tr></w:tbl>${paragraph(term, numbered())}`;
  expect
    .soft(lines(await readWord(body, { numbering: DECIMAL })))
    .toEqual(["1. Rent", "9", "2. Term"]);
});

test("Word: of two versions of some words, the one that it shows is read", async () => {
  const both = `<mc:Choice>${run("400")}</mc:Choice><mc:Fallback>${run("900")}</mc:Fallback>`;
  expect(
    (await readWord(paragraph(`<mc:AlternateContent>${both}</mc:AlternateContent>`))).text,
  ).toBe("400");
});

test("Word: headings that may each stand over several figures are reported", async () => {
  const table = (headings: string) =>
    `<w:tbl><w:tr>${headings}</w:tr><w:tr>${cell("Port") + cell("100") + cell("20")}</w:tr></w:tbl>`;
  expect.soft(await told(table(cell("Party") + cell("Paid")))).toContain("fewer cells");
  const merged = cell("Party", '<w:hMerge w:val="restart"/>') + cell("", "<w:hMerge/>");
  expect.soft(await told(table(merged + cell("Paid")))).toContain("merging");
});

test("a paste: a power that has a sign, or is raised by an inset, is reported", () => {
  expect.soft(lost('10<span style="vertical-align:5px">-6</span>')).toContain("raised");
  expect.soft(lost(styled("position:relative;inset:-6px 0 0"))).toContain("raised");
});
