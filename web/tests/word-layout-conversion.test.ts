// Direction, headings, indents, lines of cells and comments, on their way into and out of Word.

import { Text } from "@codemirror/state";
import { expect, test } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { toDocx } from "../src/export/docx";
import { commented, withComments } from "../src/export/docx-comments";
import type { Paragraph } from "../src/export/paragraphs";
import { PLAIN } from "../src/format/styles";
import { fromDocx } from "../src/import/docx";
import type { Thread } from "../src/peer/types";
import { box, floating, inLine, photo, withPicture } from "./support/drawings";
import { DECIMAL, numbered, paragraph, readWord, run } from "./support/word";

const plain = (text: string): Paragraph => ({ style: PLAIN, runs: [{ text, emphases: [] }] });
const part = (file: Uint8Array, name: string): string => strFromU8(unzipSync(file)[`word/${name}`]);
const told = async (body: string): Promise<string> => (await readWord(body)).cautions.join();

test("an export tells Word which paragraphs and runs go from right to left", () => {
  const read = (text: string) => {
    const xml = part(toDocx([plain(text)]), "document.xml");
    return [
      xml.includes("<w:bidi/>"),
      ...Array.from(xml.matchAll(/<w:rtl\/>.*?preserve">(.*?)</g), (it) => it[1]),
    ];
  };
  expect(read("חברת Alpha (UK) תשלם 500 (Beta).")).toEqual([true, "חברת ", " תשלם 500 (", ")."]);
  expect(read("Pay شركة النور, then Beta.")).toEqual([false, "شركة النور"]);
});

test("an import sets a direction only if parts change places without it", async () => {
  const set = async (body: string) => (await readWord(body)).spans.map(({ value }) => value);
  expect(await set(paragraph(run("Alpha תשלם Beta"), "<w:bidi/>"))).toEqual(["rtl"]);
  expect(await set(paragraph(run("אלפא shall pay בטא")))).toEqual(["ltr"]);
  expect(
    await set(paragraph(run("חברת Alpha"), "<w:bidi/>") + paragraph(run("Alpha"), "<w:bidi/>")),
  ).toEqual([]);
});

test("a firm's own headings and a ruler's indents come in, and its clauses go on counting", async () => {
  const own = {
    Heading2: "",
    Article: '<w:basedOn w:val="Heading2"/>',
    Schedule: '<w:pPr><w:outlineLvl w:val="0"/></w:pPr>',
    Body: '<w:basedOn w:val="Heading2"/><w:pPr><w:outlineLvl w:val="9"/></w:pPr>',
    Clause: `<w:pPr>${numbered()}<w:outlineLvl w:val="0"/></w:pPr>`,
  };
  const styles = Object.entries(own).map(
    ([id, it]) => `<w:style w:styleId="${id}">${it}</w:style>`,
  );
  const body = Object.keys(own).map((id) => paragraph(run(id), `<w:pStyle w:val="${id}"/>`));
  const quoted = paragraph(run("I took it."), '<w:ind w:left="720"/>');
  const { spans } = await readWord(quoted + body.join(""), {
    styles: styles.join(""),
    numbering: DECIMAL,
  });
  expect(spans.map((it) => it.value)).toEqual([
    "indent 1",
    "heading 2",
    "heading 2",
    "heading 1",
    "number 0",
  ]);
});

test("lines that stood level across cells are reported when they are run together", async () => {
  const cell = (lines: string[]) =>
    `<w:tc>${lines.map((it) => paragraph(it && run(it))).join("")}</w:tc>`;
  const row = (...cells: string[][]) =>
    told(`<w:tbl><w:tr>${cells.map(cell).join("")}</w:tr></w:tbl>`);
  expect(await row(["100", "-50"])).toContain("between two figures");
  expect(await row(["Ann", "Ben"], ["paid", "owes"])).toContain("the lines of a cell");
  expect(await row(["Rent", "Tax"], ["", "£300"])).toContain("the lines of a cell");
  expect(await row([""], ["Rent"], ["£300"])).toBe("");
});

test("an exported comment covers all its words, or says that they are gone", () => {
  const remarks = [{ author: { key: "00", name: "Ann" }, text: "Agreed" }];
  const threads = [
    { at: 0, quote: "🌊 R", unquoted: 3, remarks },
    { at: 0, quote: "", remarks },
  ];
  const text = "🌊 Rent is 900.";
  const { paragraphs, comments } = withComments(
    Text.of([text]),
    [plain(text)],
    (threads as Thread[]).map((it) => commented(Text.of([text]), it)),
  );
  const file = toDocx(paragraphs, undefined, comments);
  const [range] = /<w:commentRangeStart w:id="0".*End w:id="0"\/>/.exec(
    part(file, "document.xml"),
  )!;
  expect(range.replace(/<.*?>/g, "")).toBe("🌊 Rent");
  expect(comments.map((it) => /has been deleted/.test(it.text))).toEqual([false, true]);
});

test("a comment is never inside a footnote, and never has a footnote's id", () => {
  const note = { label: "a", number: 1 };
  const runs = [
    { text: "Rent", emphases: [] },
    { text: "†", emphases: [], note },
  ];
  const all: Paragraph[] = [
    { style: PLAIN, runs },
    { ...plain("Plus tax."), style: { kind: "note", label: "a" }, number: 1 },
  ];
  const remarks = [{ author: { name: "Ben" }, text: "Which?" }];
  const threads = [
    { at: 0, quote: "Rent", remarks },
    { at: 11, quote: "tax", remarks },
  ];
  const { paragraphs, comments } = withComments(
    Text.of(["Rent†", "Plus tax."]),
    all,
    (threads as Thread[]).map((it) => commented(Text.of(["Rent†", "Plus tax."]), it)),
  );
  const file = toDocx(paragraphs, undefined, comments);
  expect(part(file, "footnotes.xml")).not.toContain("comment");
  expect(
    part(file, "document.xml")
      .match(/(RangeStart|footnoteReference|RangeEnd) w:id="\d/g)
      ?.map((it) => it.at(-1))
      .join(""),
  ).toBe("22313");
  expect(comments[1].text).toBe("[This comment is on words in this footnote: “tax”]\nWhich?");
});

test("a drawing in front of the text keeps out only the pictures that it may reach", async () => {
  const page =
    '<w:sectPr><w:pgSz w:w="12000" w:h="16000"/><w:pgMar w:left="1440" w:right="1440" w:top="1440" w:bottom="1440"/></w:sectPr>';
  const logo = (left: number, from: string, down: number) =>
    paragraph(
      floating(box(0), { left }).replace(
        "</wp:positionH>",
        `$&<wp:positionV relativeFrom="${from}"><wp:posOffset>${down * 12700}</wp:posOffset></wp:positionV>`,
      ),
    );
  const picture = (properties = "") => paragraph(inLine(photo()), properties);
  const lines = (properties = "") => paragraph(run("Dear Sir", properties)).repeat(10);
  const cases: [body: string, pictures: number][] = [
    [logo(480, "page", 10) + picture(), 1],
    [logo(480, "page", 10) + picture('<w:jc w:val="right"/>'), 0],
    [logo(80, "page", 10) + lines() + picture(), 1],
    [logo(80, "page", 10) + lines("<w:vanish/>") + picture(), 0],
    [logo(80, "page", 300) + lines() + picture(), 0],
    [logo(80, "paragraph", 0) + lines() + picture(), 1],
    [logo(80, "paragraph", 0) + picture(), 0],
    [picture() + logo(80, "paragraph", 5), 1],
    [picture() + logo(80, "paragraph", -50), 0],
  ];
  const files = await Promise.all(
    cases.map(([body]) => fromDocx(withPicture(body + page, new Uint8Array(8)))),
  );
  expect(files.map((it) => it.pictures.length)).toEqual(cases.map(([, pictures]) => pictures));
});
