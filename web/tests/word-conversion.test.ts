// What Word shows is what comes in: emphasis from styles, fields, and the markers of lists.

import { expect, test } from "@playwright/test";
import { toDocx } from "../src/export/docx";
import { toMarkdown } from "../src/export/markdown";
import type { RichText } from "../src/format/formatting";
import { fromDocx } from "../src/import/docx";
import { fromHtml } from "../src/import/html";
import { fromMarkdown } from "../src/import/markdown";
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

const spelt = (rich: RichText) => spell(paragraphsIn(rich));
/** The style that is stored for each paragraph that has one. */
const stored = ({ spans }: RichText) =>
  spans.filter((it) => it.attribute === "paragraph").map((it) => it.value);
const item = (text: string, depth = 0, id = 1) => paragraph(run(text), numbered(depth, id));
const margin = (twips: number) => `<w:ind w:left="${twips}"/>`;
const style = (id: string, look: string, more = "") =>
  `<w:style w:styleId="${id}">${more}<w:rPr>${look}</w:rPr></w:style>`;
const sign = (type: string) => `<w:r><w:fldChar w:fldCharType="${type}"/></w:r>`;
const code = (text: string) => `<w:r><w:instrText>${text}</w:instrText></w:r>`;
const field = (instruction: string, result: string) =>
  sign("begin") + instruction + sign("separate") + result + sign("end");
const oneLevel = (format: string, pattern: string, more = "") => ({
  numbering: definition(1, level(0, format, pattern, more)) + list(1),
});

test("an imported item keeps a start only where counting would not give its number", () => {
  const inner = "<ol type=a><li>a<li>b</ol>";
  const html = `<ol><li>one${inner}<li>two${inner}</ol><ol><li>again</ol><p>Gap<ol><li>new</ol>`;
  expect(stored(fromHtml(html))).toEqual([
    ...["number 0", "number 1", "number 1", "number 0", "number 1", "number 1"],
    ...["number 0 1", "number 0"],
  ]);
});

test("text boxes and footnotes do not count among the clauses", async () => {
  const box = `<w:r><w:pict><w:txbxContent>${item("Aside")}</w:txbxContent></w:pict></w:r>`;
  const reference = '<w:r><w:footnoteReference w:id="1"/></w:r>';
  const body = item("Rent") + paragraph(run("Tax") + box + reference, numbered()) + item("Term");
  const footnotes = `<w:footnote w:id="1">${item("Note")}</w:footnote>`;
  const read = await readWord(body, { numbering: DECIMAL, footnotes });
  expect(lines(read)).toEqual(["1. Rent", "2. Tax†", "1. Aside", "3. Term", "1. Note"]);
  expect(stored(read).slice(0, 3)).toEqual(["number 0", "number 0", "number 0 +"]);
});

test("a clause's further paragraphs are set in under it, however Word has them", async () => {
  const at = (twips: number) => `<w:pPr>${margin(twips)}</w:pPr>`;
  const numbering =
    definition(1, level(0, "decimal", "%1.", at(720))) +
    definition(2, level(0, "bullet", " ", at(720))) +
    list(1) +
    list(2);
  const body =
    paragraph(`${run("Rent")}<w:r><w:br/></w:r>${run("broken")}`, numbered()) +
    item("unmarked", 0, 2) +
    paragraph(run("set in"), margin(720)) +
    item("Term") +
    paragraph(run("Signed"));
  const read = await readWord(body, { numbering });
  const right = ["number 0", "indent 1", "indent 1", "indent 1", "number 0 +"];
  const paragraphs = paragraphsIn(read);
  for (const it of [
    read,
    await fromDocx(toDocx(paragraphs)),
    fromMarkdown(toMarkdown(paragraphs)),
  ]) {
    expect(lines(it)).toEqual(["1. Rent", "broken", "unmarked", "set in", "2. Term", "Signed"]);
    expect(stored(it)).toEqual(right);
  }
});

test("sub-clauses are set in whatever their labels, and those that no longer count are reported", async () => {
  const at = (twips: number) => `<w:pPr>${margin(twips)}</w:pPr>`;
  const numbering =
    definition(1, level(0, "decimal", "%1.", at(360)) + level(1, "lowerLetter", "%2.", at(720))) +
    definition(2, level(0, "lowerLetter", "(%1)", at(720))) +
    list(1) +
    list(2);
  const body = item("Rent") + item("sum", 1) + item("Term") + item("of another list", 0, 2);
  const read = await readWord(body, { numbering });
  expect(lines(read)).toEqual(["1. Rent", "a. sum", "2. Term", "(a) of another list"]);
  expect(stored(read)).toEqual(["number 0", "indent 1", "number 0 +", "number 1"]);
  expect(read.cautions.join()).toMatch(/counting.*fixed text.*after “Rent”/);
});

test("numerals are Word's in any format, or the user is told", async () => {
  const twelfth = async (format: string, more = "") => {
    const read = await readWord(item("x").repeat(12), oneLevel(format, "%1)", more));
    return /numerals/.test(read.cautions.join()) ? "told" : lines(read)[11].slice(0, -3);
  };
  const right = {
    cardinalText: "Twelve",
    ordinalText: "Twelfth",
    ordinal: "12th",
    hex: "C",
    russianLower: "м",
    hebrew2: "ל",
    chineseCounting: "十二",
    decimalFullWidth: "１２",
    decimalEnclosedCircle: "⑫",
    bahtText: "told",
    chicago: "told",
  };
  for (const [format, label] of Object.entries(right)) expect(await twelfth(format)).toBe(label);
  expect(await twelfth("ordinal", '<w:rPr><w:lang w:val="fr-FR"/></w:rPr>')).toBe("told");
  expect(await twelfth("lowerLetter", '<w:rPr><w:rFonts w:ascii="Symbol"/></w:rPr>')).toBe("λ");
});

test("a bullet that says something is kept, and any other that changes is reported", async () => {
  const read = (sign: string, more = "") => readWord(item("500"), oneLevel("bullet", sign, more));
  for (const sign of ["+", "−", "✓", "✗", "§", "Q"])
    expect(lines(await read(sign))).toEqual([`${sign} 500`]);
  expect((await read("–")).cautions.join()).toContain("the sign “–” before an item");
  expect((await read("•", '<w:lvlPicBulletId w:val="0"/>')).cautions.join()).toContain("picture");
  for (const [sign, font] of [
    ["\uf0b7", "Symbol"],
    ["o", "Courier New"],
    ["\uf0a7", "Wingdings"],
  ]) {
    const usual = await read(sign, `<w:rPr><w:rFonts w:ascii="${font}"/></w:rPr>`);
    expect([spelt(usual), usual.cautions]).toEqual([["bullet 0: 500"], []]);
  }
  const inCell = `<w:tbl><w:tr><w:tc>${item("12") + item("34")}</w:tc></w:tr></w:tbl>`;
  expect((await readWord(inCell, oneLevel("bullet", "•"))).text).toBe("• 12 • 34");
});

test("emphasis comes from the styles of runs and paragraphs, and two that give it cancel", async () => {
  const styles =
    style("Added", '<w:u w:val="double"/>') +
    style("Base", "<w:b/><w:i/>") +
    style("Warning", '<w:i w:val="0"/>', '<w:basedOn w:val="Base"/>') +
    style("Strong", "<w:b/>") +
    style("Heading1", "<w:b/><w:i/>");
  const styled = (text: string, id: string) => run(text, `<w:rStyle w:val="${id}"/>`);
  const body =
    paragraph(run("may ") + styled("not", "Added")) +
    paragraph(run("No ") + styled("warranty", "Strong"), '<w:pStyle w:val="Warning"/>') +
    paragraph(run("Terms"), '<w:pStyle w:val="Heading1"/>') +
    paragraph(run("לא", "<w:bCs/><w:rtl/>"));
  expect(spelt(await readWord(body, { styles }))).toEqual([
    "may <underline>not</>",
    "<bold>No </>warranty",
    "heading 1: <italic>Terms</>",
    "<bold>לא</>",
  ]);
});

test("emphasis comes from the parts of a table's style that the table asks for", async () => {
  const part = (type: string, look: string) =>
    `<w:tblStylePr w:type="${type}"><w:rPr>${look}</w:rPr></w:tblStylePr>`;
  const parts =
    part("firstRow", "<w:b/>") + part("lastRow", "<w:strike/>") + part("firstCol", "<w:i/>");
  const read = async (look: string) => {
    const rows = `<w:tr>${cell("a") + cell("b")}</w:tr>`.repeat(2);
    const table = `<w:tbl><w:tblPr><w:tblStyle w:val="T"/><w:tblLook ${look}/></w:tblPr>${rows}</w:tbl>`;
    return spelt(await readWord(table, { styles: style("T", "", parts) }));
  };
  expect(await read('w:firstRow="1"')).toEqual(["row: <bold>a</>\t<bold>b</>", "row: a\tb"]);
  expect(await read('w:val="00C0"')).toEqual([
    "row: <italic>a</>\tb",
    "row: <italic strike>a</>\t<strike>b</>",
  ]);
});

test("words that only a style's colour sets off, or that are tracked, are reported", async () => {
  const styles = style("Added", '<w:color w:val="FF0000"/>');
  const red = await readWord(paragraph(run("not", '<w:rStyle w:val="Added"/>')), { styles });
  expect(red.cautions.join()).toContain("colours");
  const tracked = await readWord(
    paragraph(`${run("may ")}<w:ins ${TRACKED}>${run("not")}</w:ins>`),
  );
  expect(tracked).toMatchObject({
    text: "may ",
    tracked: [{ from: 4, to: 4, insert: "not", by: { name: "Ben" } }],
  });
  const pasted = fromHtml("may <span class=msoIns><ins>not</ins></span>");
  expect(spelt(pasted)).toEqual(["may <underline>not</>"]);
  expect(pasted.losses[0].what).toContain("tracked changes");
});

test("a link that is a field has its whole address, or is reported", async () => {
  const read = async (instruction: string, result = run("x")) => {
    const { spans, cautions } = await readWord(paragraph(field(instruction, result)));
    return spans.find((it) => it.attribute === "link")?.value ?? cautions.join();
  };
  const right = {
    'HYPERLINK "https://example.org/a" \\l "p42"': "https://example.org/a#p42",
    'hyperlink \\o "A tip" \\h "https://example.org/a b" \\t "_blank"': "https://example.org/a%20b",
    'HYPERLINK "S:\\\\matter\\\\order.pdf"': "the link to “S:\\matter\\order.pdf”",
    'HYPERLINK \\l "_Toc1"': "a link to another place",
  };
  for (const [written, it] of Object.entries(right))
    expect(await read(code(written))).toContain(it);
  const inner = field(code("DOCPROPERTY Case"), run("12"));
  const built = code('HYPERLINK "https://example.org/') + inner + code('/order"');
  expect(await read(built)).toBe("https://example.org/12/order");
  expect(await read(code("HYPERLINK https://example.org/"), inner)).toBe("https://example.org/");
});

test("a field that Word would keep up to date is reported where it becomes text", async () => {
  const simple = `<w:fldSimple w:instr="NOTEREF _Ref1">${run("2")}</w:fldSimple>`;
  for (const it of [field(code("REF _Ref1 \\r \\h"), run("2")), simple]) {
    const { text, cautions } = await readWord(paragraph(run("See ") + it));
    expect(text).toBe("See 2");
    expect(cautions.join()).toMatch(/cross-reference.*after “See”/);
  }
  const pasted =
    "See <!--[if supportFields]><span style='mso-element:field-begin'></span> REF _Ref1 \\r <![endif]-->2";
  expect(fromHtml(pasted).losses[0].what).toContain("cross-reference");
  const symbol = sign("begin") + code('SYMBOL 163 \\f "Symbol" \\s 10') + sign("end");
  expect((await readWord(paragraph(symbol))).text).toBe("≤");
});

test("a paste from Word has the emphasis of its styles, and its clauses' further paragraphs", () => {
  const sheet = "<style>span.Added{text-decoration:underline} p.Warning{font-weight:bold}</style>";
  const label = "<span style='mso-list:Ignore'>1.</span>";
  const read = fromHtml(
    `${sheet}<p class=MsoListParagraph style='mso-list:l0 level1'>${label}Rent` +
      "<p class=MsoListParagraphCxSpLast>may <span class=Added>not</span><p class=Warning>None",
  );
  expect(spelt(read)).toEqual(["number 0 #1: Rent", "may <underline>not</>", "<bold>None</>"]);
  expect(stored(read)).toEqual(["number 0", "indent 1"]);
});

test("fields that are nested without end are refused", async () => {
  await expect(readWord(paragraph(sign("begin").repeat(2000)))).rejects.toThrow("too deep");
});

test("a pasted list whose labels become fixed text says so, and one that counts on does not", () => {
  const told = (html: string) => fromHtml(html).losses.map(({ what }) => what);
  const label = '<span style="mso-list:Ignore">4.2</span>';
  for (const html of [
    '<ol type="a"><li>Rent</li></ol>',
    `<p style="mso-list:l0 level2 lfo1">${label}Rent</p>`,
  ])
    expect(told(html)).toEqual([expect.stringContaining("fixed text")]);
  expect(told("<ol><li>Rent</li></ol><ul><li>Rates</li></ul>")).toEqual([]);
});
