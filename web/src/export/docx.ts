// A Word document: a zip of XML parts, with Word's own headings, lists, tables, links and footnotes.

import { strToU8, zipSync } from "fflate";
import type { Emphasis } from "../format/formatting";
import { isSpelt } from "../format/numbering";
import { exhibitAt, indentOf, type Item } from "../format/styles";
import type { WordComment } from "./docx-comments";
import { directed, type DirectedRun } from "./docx-direction";
import { drawing, PICTURE_TYPES, type WordPicture } from "./docx-pictures";
import { INDENT_TWIPS, numberingPart, stylesPart, TABLE_TWIPS } from "./docx-styles";
import { blocksOf, cellsOf, type Paragraph, type Run, visible, withoutNotes } from "./paragraphs";

const SCHEMAS = "http://schemas.openxmlformats.org";
const RELATIONS = `${SCHEMAS}/officeDocument/2006/relationships`;
const NAMESPACES = `xmlns:w="${SCHEMAS}/wordprocessingml/2006/main" xmlns:r="${RELATIONS}"`;
const WORD_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml";
const SIDE_PARTS = ["styles", "numbering", "footnotes"];

/** In the order that the schema demands. Arabic and Hebrew heed only the second of a pair. */
const RUN_PROPERTIES: [Emphasis, string][] = [
  ["code", '<w:rFonts w:ascii="Courier New" w:hAnsi="Courier New"/>'],
  ["bold", "<w:b/><w:bCs/>"],
  ["italic", "<w:i/><w:iCs/>"],
  ["strike", "<w:strike/>"],
  ["underline", '<w:u w:val="single"/>'],
];
const NOTE_NUMBER = '<w:rPr><w:rStyle w:val="FootnoteReference"/></w:rPr>';

/** A picture that is not among `pictures` leaves only its caption. */
export function toDocx(
  paragraphs: Paragraph[],
  pictures = new Map<string, WordPicture>(),
  comments: WordComment[] = [],
): Uint8Array<ArrayBuffer> {
  const { body, notes } = withoutNotes(paragraphs);
  const writer = new Writer(new Set(notes.keys()), pictures);
  const main = blocksOf(body).map((block) => writer.block(block));
  const footnotes = [...notes].map(([number, texts]) => writer.footnote(number, texts));
  const remarks = comments.map((it, number) => writer.comment(it, number));
  const links = [...writer.links].map(([address, id]) => relation(id, "hyperlink", address));
  const media = [...pictures].map(([id, { bytes, type }]) => ({
    id,
    bytes,
    name: `media/${id}.${type}`,
  }));
  const sides = comments.length ? [...SIDE_PARTS, "comments"] : SIDE_PARTS;
  const override = (name: string, type: string) =>
    `<Override PartName="/word/${name}.xml" ContentType="${WORD_TYPE}.${type}+xml"/>`;
  const part = (tag: string, content: string) => `<w:${tag} ${NAMESPACES}>${content}</w:${tag}>`;
  const parts = {
    "[Content_Types].xml":
      `<Types xmlns="${SCHEMAS}/package/2006/content-types">` +
      `<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
      PICTURE_TYPES.map((it) => `<Default Extension="${it}" ContentType="image/${it}"/>`).join("") +
      `${override("document", "document.main")}${sides.map((it) => override(it, it)).join("")}</Types>`,
    "_rels/.rels": relations([relation("main", "officeDocument", "word/document.xml")]),
    "word/_rels/document.xml.rels": relations([
      ...sides.map((it) => relation(it, it, `${it}.xml`)),
      ...links,
      ...media.map(({ id, name }) => relation(`picture${id}`, "image", name)),
    ]),
    "word/_rels/footnotes.xml.rels": relations(links),
    "word/document.xml": part("document", `<w:body>${main.join("")}</w:body>`),
    "word/styles.xml": part("styles", stylesPart()),
    "word/numbering.xml": part("numbering", numberingPart(writer.lists)),
    "word/footnotes.xml": part("footnotes", SEPARATORS + footnotes.join("")),
    ...(comments.length && {
      "word/comments.xml": part("comments", remarks.join("")),
    }),
  };
  const declaration = '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>';
  const files = Object.entries(parts).map(([name, xml]) => [name, strToU8(declaration + xml)]);
  return new Uint8Array(
    zipSync(
      Object.fromEntries([...files, ...media.map(({ name, bytes }) => [`word/${name}`, bytes])]),
    ),
  );
}

const SEPARATORS = ["separator", "continuationSeparator"]
  .map(
    (type, index) =>
      `<w:footnote w:type="${type}" w:id="${index - 1}"><w:p><w:r><w:${type}/></w:r></w:p></w:footnote>`,
  )
  .join("");

/** Writes content, and collects what the other parts must then define. */
class Writer {
  /** The id of each address. */
  readonly links = new Map<string, string>();
  /** Where each numbered list starts. The list at index `n` has the id `n + 2`, and bullets have 1. */
  readonly lists: { depth: number; start: number }[] = [];
  /** For each depth, the list in use and the number that Word would give its next item. */
  private counters: { id: number; next: number }[] = [];
  private drawings = 0;
  /** LibreOffice mixes up the footnotes if a comment has the id of one. */
  private readonly firstComment: number;

  /** Word lets only one reference own a footnote, so `unclaimed` loses each at its first. */
  constructor(
    private readonly unclaimed: Set<number>,
    private readonly pictures: Map<string, WordPicture>,
  ) {
    this.firstComment = [...unclaimed].reduce((first, note) => Math.max(first, note + 1), 0);
  }

  block(paragraphs: Paragraph[]): string {
    const [{ style, runs }] = paragraphs;
    if (style.kind === "row") return this.table(paragraphs.map(cellsOf));
    const picture = style.kind === "picture" && this.pictures.get(style.exhibit);
    if (picture) {
      const caption = runs.length ? this.paragraph(runs, named("Caption")) : "";
      return (
        paragraph(
          named("Caption"),
          drawing(picture, style.width, `picture${style.exhibit}`, ++this.drawings),
        ) + caption
      );
    }
    return paragraphs
      .map((it) => this.paragraph(it.runs, this.properties(it), indentOf(it.style)))
      .join("");
  }

  footnote(number: number, texts: Paragraph[]): string {
    const opening = `<w:r>${NOTE_NUMBER}<w:footnoteRef/></w:r><w:r>${text(" ")}</w:r>`;
    const paragraphs = (texts.length ? texts : [{ runs: [] }]).map(({ runs }, index) =>
      this.paragraph(runs, named("FootnoteText"), 0, index ? "" : opening),
    );
    return `<w:footnote w:id="${number}">${paragraphs.join("")}</w:footnote>`;
  }

  comment({ author, text: words }: WordComment, number: number): string {
    const lines = words.split(/\r?\n/).map((text) => this.paragraph([{ text, emphases: [] }]));
    return `<w:comment w:id="${this.firstComment + number}" w:author="${escape(visible(author))}">${lines.join("")}</w:comment>`;
  }

  private paragraph(content: Run[], properties = "", indent = 0, opening = ""): string {
    const { runs, isLeftward } = directed(content);
    const margin = indent ? `<w:ind w:left="${INDENT_TWIPS * indent}"/>` : "";
    return paragraph(
      properties + (isLeftward ? "<w:bidi/>" : "") + margin,
      opening + runs.map((run) => this.run(run)).join(""),
    );
  }

  private properties({ style, number }: Paragraph): string {
    if (style.kind === "heading") return named(`Heading${style.level}`);
    if (style.kind === "quote") return named("Quote");
    if (!("depth" in style)) return "";
    return `<w:numPr><w:ilvl w:val="${style.depth}"/><w:numId w:val="${this.listOf(style, number)}"/></w:numPr>`;
  }

  /** A new list is begun wherever Word's own counting would not give the number on screen. */
  private listOf({ depth }: Item, number?: number): number {
    if (number === undefined) return 1;
    this.counters.length = depth + 1;
    const outer = this.counters[depth - 1];
    const expected = this.counters[depth] ?? (outer && { ...outer, next: 1 });
    // Word would go on in letters or Roman numerals where the screen gives way to digits.
    const changesNumerals =
      depth % 3 && this.counters[depth] && isSpelt(number) !== isSpelt(number - 1);
    const countsOn = expected?.next === number && !changesNumerals;
    const id = countsOn ? expected.id : this.lists.push({ depth, start: number }) + 1;
    this.counters[depth] = { id, next: number + 1 };
    return id;
  }

  private table(rows: Run[][][]): string {
    const width = rows.reduce((most, { length }) => Math.max(most, length), 0);
    const twips = Math.floor(TABLE_TWIPS / width);
    const cell = (runs: Run[] = []) =>
      `<w:tc><w:tcPr><w:tcW w:w="${twips}" w:type="dxa"/></w:tcPr>${this.paragraph(runs)}</w:tc>`;
    const row = (cells: Run[][]) =>
      `<w:tr>${Array.from({ length: width }, (_, index) => cell(cells[index])).join("")}</w:tr>`;
    return (
      `<w:tbl><w:tblPr><w:tblStyle w:val="TableGrid"/><w:tblW w:w="${TABLE_TWIPS}" w:type="dxa"/></w:tblPr>` +
      `<w:tblGrid>${`<w:gridCol w:w="${twips}"/>`.repeat(width)}</w:tblGrid>${rows.map(row).join("")}</w:tbl>`
    );
  }

  private run({
    text: characters,
    emphases,
    link,
    note,
    comment,
    isLeftward,
  }: DirectedRun): string {
    if (comment) {
      const id = `w:id="${this.firstComment + comment.number}"`;
      return comment.isEnd
        ? `<w:commentRangeEnd ${id}/><w:r><w:commentReference ${id}/></w:r>`
        : `<w:commentRangeStart ${id}/>`;
    }
    if (note) {
      const isFirst = this.unclaimed.delete(note.number);
      return `<w:r>${NOTE_NUMBER}${isFirst ? `<w:footnoteReference w:id="${note.number}"/>` : text(String(note.number))}</w:r>`;
    }
    const properties = RUN_PROPERTIES.map(([emphasis, xml]) =>
      emphases.includes(emphasis) ? xml : "",
    );
    if (isLeftward) properties.push("<w:rtl/>");
    // An exhibit has no address outside its dossier.
    if (link && exhibitAt(link)) link = undefined;
    const style = link ? '<w:rStyle w:val="Hyperlink"/>' : "";
    const run = `<w:r><w:rPr>${style}${properties.join("")}</w:rPr>${text(characters)}</w:r>`;
    if (!link) return run;
    if (!this.links.has(link)) this.links.set(link, `link${this.links.size}`);
    return `<w:hyperlink r:id="${this.links.get(link)}">${run}</w:hyperlink>`;
  }
}

function paragraph(properties: string, content: string): string {
  return `<w:p><w:pPr>${properties}</w:pPr>${content}</w:p>`;
}

function named(style: string): string {
  return `<w:pStyle w:val="${style}"/>`;
}

function text(characters: string): string {
  const parts = visible(characters).split("\t");
  return parts.map((part) => `<w:t xml:space="preserve">${escape(part)}</w:t>`).join("<w:tab/>");
}

function relations(all: string[]): string {
  return `<Relationships xmlns="${SCHEMAS}/package/2006/relationships">${all.join("")}</Relationships>`;
}

function relation(id: string, type: string, target: string): string {
  const mode = type === "hyperlink" ? ' TargetMode="External"' : "";
  return `<Relationship Id="${id}" Type="${RELATIONS}/${type}" Target="${escape(target)}"${mode}/>`;
}

function escape(text: string): string {
  return text.replace(/[&<>"]/g, (char) => `&#${char.charCodeAt(0)};`);
}
