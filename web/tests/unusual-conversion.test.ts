// The rarer ways in which a file or a paste hides, strikes, numbers or parts its words.

import { expect, test } from "@playwright/test";
import { toDocx } from "../src/export/docx";
import { toMarkdown } from "../src/export/markdown";
import { ON, type RichText, type Span } from "../src/format/formatting";
import { fromDocx } from "../src/import/docx";
import { fromHtml } from "../src/import/html";
import { fromMarkdown } from "../src/import/markdown";
import { dice } from "./support/dice";
import { lines, paragraphsIn, spell } from "./support/formatted";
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

const spelt = (rich: RichText) => spell(paragraphsIn(rich)).join("\n");
const table = (rows: string[], properties = "") =>
  `<w:tbl><w:tblPr>${properties}</w:tblPr>${rows.map((it) => `<w:tr>${it}</w:tr>`).join("")}</w:tbl>`;
const item = (text: string, depth = 0) => paragraph(text && run(text), numbered(depth));

test("Word: the hidden paragraphs by which it skips numbers are counted", async () => {
  const numbering =
    definition(1, level(0, "decimal", "%1.") + level(1, "decimal", "%1.%2")) + list(1);
  const skip = paragraph("", `${numbered()}<w:rPr><w:vanish/></w:rPr>`);
  const read = await readWord(skip.repeat(3) + item("Price", 1), { numbering });
  expect(lines(read)).toEqual(["3.1 Price"]);
});

test("Word: a number that its level hides is not shown", async () => {
  const numbering =
    definition(1, level(0, "decimal", "%1.", "<w:rPr><w:vanish/></w:rPr>")) + list(1);
  expect(lines(await readWord(item("Price"), { numbering }))).toEqual(["Price"]);
});

test("Word: neither a covered cell nor a bare section break takes a number", async () => {
  const merged = (how: string) => `<w:tc><w:tcPr><w:vMerge ${how}/></w:tcPr>${item("")}</w:tc>`;
  const body =
    table([merged('w:val="restart"') + cell("a"), merged("") + cell("b")]) +
    item("two") +
    paragraph("", `${numbered()}<w:sectPr/>`) +
    item("three");
  const read = await readWord(body, { numbering: DECIMAL });
  expect(lines(read).filter((it) => it)).toEqual(["1.\ta", "\tb", "2. two", "3. three"]);
});

test("Word: a bullet that is a word or a ticked box is kept", async () => {
  const box = '<w:rPr><w:rFonts w:ascii="Wingdings"/></w:rPr>';
  const levels =
    level(0, "bullet", "Not:") + level(1, "bullet", "\uf0fe", box) + level(2, "bullet", "o");
  const body = item("a") + item("b", 1) + item("c", 2);
  const read = await readWord(body, { numbering: definition(1, levels) + list(1) });
  expect(spelt(read)).toMatch(/^Not: a\n[☑🗹] b\nbullet 2: c$/u);
});

test("Word: what a table's style or the file's defaults strike or hide is not live", async () => {
  const read = (style: string) =>
    readWord(table([cell("not")], '<w:tblStyle w:val="Old"/>') + paragraph(run("pay")), {
      styles: `<w:style w:type="table" w:styleId="Old">${style}</w:style>`,
    });
  const [strike, vanish] = ["strike", "vanish"].map((it) => `<w:rPr><w:${it}/></w:rPr>`);
  expect(spelt(await read(strike))).toBe("row: <strike>not</>\npay");
  expect((await read(vanish)).text).toBe("\npay");
  const partly = await read(`<w:tblStylePr w:type="lastRow">${strike}</w:tblStylePr>`);
  expect(partly.cautions.join()).toContain("part of a table");
  const styles = `<w:docDefaults><w:rPrDefault>${strike}</w:rPrDefault></w:docDefaults>`;
  const body = paragraph(run("not") + run("pay", '<w:strike w:val="0"/>'));
  expect(spelt(await readWord(body, { styles }))).toBe("<strike>not</>pay");
});

test("Word: a line that is moved up as a whole keeps its figures", async () => {
  const up = '<w:position w:val="6"/>';
  const body = paragraph(run("Pay ", up) + run("400", up)) + paragraph(run("10") + run("6", up));
  expect(lines(await readWord(body))).toEqual(["Pay 400", "10⁶"]);
});

test("Word: tracked changes in a footnote, and words drawn beside a picture, are reported", async () => {
  const footnotes = `<w:footnote w:id="1">${paragraph(`<w:del ${TRACKED}>${run("not")}</w:del>`)}</w:footnote>`;
  const reference = paragraph('<w:r><w:footnoteReference w:id="1"/></w:r>');
  expect((await readWord(reference, { footnotes })).tracked).toMatchObject([
    { from: 2, to: 5, insert: "" },
  ]);
  const group = '<w:r><w:pict><v:imagedata/><v:textpath string="VOID"/></w:pict></w:r>';
  expect((await readWord(paragraph(group))).cautions.join()).toContain("a shape");
});

test("Word: elements nested without end are refused", async () => {
  const nest = "<w:rPr>".repeat(2000) + "</w:rPr>".repeat(2000);
  await expect(readWord(paragraph(nest))).rejects.toThrow("too deep");
});

test("two lines of a cell that would read as one figure are reported", () => {
  const lost = (cell: string) => fromHtml(`<table><tr><td>${cell}</table>`).losses;
  expect(lost("12<br>345")).toEqual([{ what: "a line's end between two figures", after: "12" }]);
  expect(lost("12 345<br>pounds")).toEqual([]);
});

test("a paste: what its style sheet strikes, hides, raises or letters is read so", () => {
  const sheet =
    "<style><!-- /* Styles */ span.Old, p.Other {color:red;\n text-decoration:line-through;}" +
    ".Unseen{display:none} .xl65{vertical-align:super} ol.Parts{list-style-type:upper-alpha}" +
    "@media print { p {display:none} } div .Old {display:none} --></style>";
  const body =
    "<p>We will <span class=Old>not</span><b class='x Unseen'>never</b> pay 10<span class=xl65>6</span>" +
    "<ol class=Parts><li>one</ol>";
  expect(spelt(fromHtml(sheet + body))).toBe("We will <strike>not</> pay 10⁶\nA. one");
});

test("a paste: a rule of its style sheet that is overridden neither hides nor raises words", () => {
  const sheet =
    "<style>.tab{display:none} span.open{display:inline} .up{vertical-align:super}" +
    ".gone{display:none !important}</style>";
  const body =
    "<p>We <span class=tab style='display:inline'>will</span> <span class='tab open'>not</span> " +
    "<span class=gone style='display:inline'>ever </span>" +
    "pay 10<span class=up style='vertical-align:baseline'>6</span>";
  expect(fromHtml(sheet + body).text).toBe("We will not pay 106");
});

test("a paste: figures that the page's layout parts or raises are not run together", () => {
  const flex = '<div style="display: flex"><span>12</span><span>34</span></div>';
  expect(fromHtml(flex).text).toBe("12 34");
  expect(fromHtml("10<span style='position:relative;top:-3.0pt'>6</span>").text).toBe("10⁶");
  expect(fromHtml("10<sup>–6</sup>").text).toBe("10⁻⁶");
});

test("a paste: an invisible cell or item keeps its place", () => {
  const unseen = 'style="visibility: hidden"';
  expect(fromHtml(`<table><tr><td ${unseen}>1<td>900</table>`).text).toBe("\t900");
  expect(lines(fromHtml(`<ol><li ${unseen}>a<li>b</ol>`)).at(-1)).toBe("2. b");
});

test("a paste: a link to a footnote that does not come with it is reported", () => {
  const { losses } = fromHtml('See <a href="https://example.org/#fn17">note 17</a>.');
  expect(losses).toEqual([{ what: "a footnote, and the words that refer to it", after: "See" }]);
});

test("Markdown: lines and signs that the parser takes for its own are reported", () => {
  const lost = (source: string) => fromMarkdown(source).losses.map(({ what }) => what);
  expect(lost("[Price]: £400")).toEqual(["the line “[PRICE]: …”, to which no link refers"]);
  expect(lost("[a][b]\n\n[b]: https://example.org")).toEqual([]);
  expect(lost("a[^1]\n\n[^1]: 400\n\n[^1]: 900")).toEqual(["all but the last text of footnote 1"]);
  expect(lost("12*34*56")).toEqual(["an asterisk between two figures"]);
});

test("any words come back the same from Markdown and from Word", async () => {
  const pieces = [..."12a .)-+*_#>|[]()!<&;:~`\\^=é", "1. ", "[^1]", "&amp;", "---", "http://a.b"];
  const styles = ["", "", "row", "row", "quote", "heading 2", "bullet 0", "number 0"];
  const words = (rich: RichText) =>
    lines(rich)
      .join(" ")
      .split(/\s+/)
      .filter((it) => it);
  for (let seed = 1; seed <= 500; seed++) {
    const roll = dice(seed);
    const line = () =>
      "x".repeat(roll(2)) +
      Array.from({ length: 1 + roll(6) }, () => pieces[roll(pieces.length)]).join("");
    const texts = [line(), line(), line()];
    const text = texts.join("\n");
    let slot = 0;
    const spans = texts.map(({ length }): Span => {
      const [from, value] = [slot, styles[roll(styles.length)]];
      slot += length + 1;
      return { attribute: "paragraph", from, to: from + 1, value };
    });
    for (const attribute of ["bold", "italic", "strike"] as const) {
      const from = 1 + roll(text.length);
      spans.push({ attribute, from, to: Math.min(from + roll(4), text.length) + 1, value: ON });
    }
    const [written, paragraphs] = [words({ text, spans }), paragraphsIn({ text, spans })];
    expect(words(fromMarkdown(toMarkdown(paragraphs))), `seed ${seed}`).toEqual(written);
    expect(words(await fromDocx(toDocx(paragraphs))), `seed ${seed}`).toEqual(written);
  }
});
