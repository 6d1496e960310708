// A Word document: a zip of XML parts, with Word's own headings, lists, tables, links and footnotes.

import { strToU8, zipSync } from "fflate";
import type { Emphasis } from "../format/formatting";
import { type Clause, isSpelt, pathOf, rankOf } from "../format/numbering";
import { BROKEN } from "../format/references";
import { exhibitAt, indentOf, PLAIN } from "../format/styles";
import type { Claim } from "../peer/types";
import type { WordComment } from "./docx-comments";
import { directed, type DirectedRun } from "./docx-direction";
import { type Origin, originPart } from "./docx-origin";
import { drawing, PICTURE_TYPES, type WordPicture } from "./docx-pictures";
import {
  HEADER_STYLE,
  INDENT_TWIPS,
  numberingPart,
  stylesPart,
  TABLE_TWIPS,
  type WordList,
} from "./docx-styles";
import { type Ending, endingsOf } from "./docx-tracking";
import {
  blocksOf,
  cellsOf,
  type Paragraph,
  type Revision,
  type Run,
  visible,
  withoutNotes,
} from "./paragraphs";

const SCHEMAS = "http://schemas.openxmlformats.org";
const RELATIONS = `${SCHEMAS}/officeDocument/2006/relationships`;
const NAMESPACES = `xmlns:w="${SCHEMAS}/wordprocessingml/2006/main" xmlns:r="${RELATIONS}"`;
/** Word has said which comments are replies only since 2013. */
const THREADS =
  'xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml" ' +
  'xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml" ' +
  `xmlns:mc="${SCHEMAS}/markup-compatibility/2006" mc:Ignorable="w14 w15"`;
const THREADS_RELATION = "http://schemas.microsoft.com/office/2011/relationships/commentsExtended";
/** Comments and tracked changes share their ids. */
const FIRST_REVISION = 1_000_000;
const FIRST_BOOKMARK = 500_000;
const WORD_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml";
const SIDE_PARTS = ["styles", "numbering", "footnotes", "footer"];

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
  origin?: Origin,
): Uint8Array<ArrayBuffer> {
  const { body, notes } = withoutNotes(paragraphs);
  const header = takeHeader(body);
  const endings = new Map([body, ...notes.values()].flatMap((it) => [...endingsOf(it)]));
  const writer = new Writer(new Set(notes.keys()), pictures, endings, dottedAfter(body));
  const top = header && writer.header(header);
  const main = blocksOf(body).map((block) => writer.block(block));
  const footnotes = [...notes].map(([number, texts]) => writer.footnote(number, texts));
  const remarks = comments.map((it, number) => writer.comment(it, number));
  const links = [...writer.links].map(([address, id]) => relation(id, "hyperlink", address));
  const media = [...pictures].map(([id, { bytes, type }]) => ({
    id,
    bytes,
    name: `media/${id}.${type}`,
  }));
  const sides = SIDE_PARTS.concat(comments.length ? "comments" : [], top ? "header" : []);
  const margins = (top ? ["header", "footer"] : ["footer"]).map(
    (it) => `<w:${it}Reference w:type="default" r:id="${it}"/>`,
  );
  const override = (name: string, type: string) =>
    `<Override PartName="/word/${name}.xml" ContentType="${WORD_TYPE}.${type}+xml"/>`;
  const part = (tag: string, content: string) => `<w:${tag} ${NAMESPACES}>${content}</w:${tag}>`;
  const parts = {
    "[Content_Types].xml":
      `<Types xmlns="${SCHEMAS}/package/2006/content-types">` +
      `<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
      PICTURE_TYPES.map((it) => `<Default Extension="${it}" ContentType="image/${it}"/>`).join("") +
      `${override("document", "document.main")}${sides.map((it) => override(it, it)).join("")}` +
      (comments.length ? override("commentsExtended", "commentsExtended") : "") +
      (origin
        ? '<Override PartName="/docProps/custom.xml" ContentType="application/vnd.openxmlformats-officedocument.custom-properties+xml"/>'
        : "") +
      "</Types>",
    "_rels/.rels": relations([
      relation("main", "officeDocument", "word/document.xml"),
      ...(origin ? [relation("origin", "custom-properties", "docProps/custom.xml")] : []),
    ]),
    ...(origin && { "docProps/custom.xml": originPart(origin) }),
    "word/_rels/document.xml.rels": relations([
      ...sides.map((it) => relation(it, it, `${it}.xml`)),
      ...(comments.length
        ? [`<Relationship Id="threads" Type="${THREADS_RELATION}" Target="commentsExtended.xml"/>`]
        : []),
      ...links,
      ...media.map(({ id, name }) => relation(`picture${id}`, "image", name)),
    ]),
    "word/_rels/footnotes.xml.rels": relations(links),
    "word/document.xml": part(
      "document",
      `<w:body>${main.join("")}<w:sectPr>${margins.join("")}${PAGE_MARGINS}</w:sectPr></w:body>`,
    ),
    "word/footer.xml": part("ftr", PAGE_NUMBER),
    ...(top && {
      "word/header.xml": part("hdr", top),
      "word/_rels/header.xml.rels": relations(links),
    }),
    "word/styles.xml": part("styles", stylesPart()),
    "word/numbering.xml": part("numbering", numberingPart(writer.lists)),
    "word/footnotes.xml": part("footnotes", SEPARATORS + footnotes.join("")),
    ...(comments.length && {
      "word/comments.xml": `<w:comments ${NAMESPACES} ${THREADS}>${remarks.join("")}</w:comments>`,
      "word/commentsExtended.xml": `<w15:commentsEx ${THREADS}>${comments.map(threading).join("")}</w15:commentsEx>`,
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

const PAGE_MARGINS =
  '<w:pgMar w:top="1440" w:right="1440" w:bottom="1440" w:left="1440" w:header="720" w:footer="720" w:gutter="0"/>';
const PAGE_NUMBER = paragraph(
  named(HEADER_STYLE),
  `${field("PAGE", "1")}<w:r>${text(" / ")}</w:r>${field("NUMPAGES", "1")}`,
);

/** Takes any header out of a body. Word allows no comment in one, so those go to the first line that is left. */
function takeHeader(body: Paragraph[]): Run[] | undefined {
  if (body[0]?.style.kind !== "header") return;
  const [{ runs }, next = { style: PLAIN, runs: [] }] = body;
  const staying = runs.filter(({ comment, note }) => comment || note);
  body.splice(0, 2, { ...next, head: undefined, runs: [...staying, ...next.runs] });
  return runs.filter((it) => !staying.includes(it));
}

/** For each clause, the last level that is dotted from there to the end of its list. */
function dottedAfter(body: Paragraph[]): Map<Clause, number> {
  const levels = new Map<Clause, number>();
  let level = 0;
  for (const clause of body.flatMap(({ clause }) => clause ?? []).reverse()) {
    if (clause.isDotted) level = Math.max(level, clause.depth);
    levels.set(clause, level);
    if (!clause.depth && clause.number === 1) level = 0;
  }
  return levels;
}

/** Writes content, and collects what the other parts must then define. */
class Writer {
  /** The id of each address. */
  readonly links = new Map<string, string>();
  /** Where each numbered list starts. The list at index `n` has the id `n + 2`, and bullets have 1. */
  readonly lists: WordList[] = [];
  /** For each depth, the list in use and the number that Word would give its next item. */
  private counters: { id: number; next: number; path: number[] }[] = [];
  private bookmarks = FIRST_BOOKMARK;
  private drawings = 0;
  private revisions = FIRST_REVISION;
  /** Working out a paragraph's properties counts it, so that is done once. */
  private readonly known = new Map<Paragraph, string>();
  /** LibreOffice mixes up the footnotes if a comment has the id of one. */
  private readonly firstComment: number;

  /** Word lets only one reference own a footnote, so `unclaimed` loses each at its first. */
  constructor(
    private readonly unclaimed: Set<number>,
    private readonly pictures: Map<string, WordPicture>,
    private readonly endings: Map<Paragraph, Ending>,
    private readonly dotted: Map<Clause, number>,
  ) {
    this.firstComment = [...unclaimed].reduce((first, note) => Math.max(first, note + 1), 0);
  }

  block(paragraphs: Paragraph[]): string {
    const [{ style, runs }] = paragraphs;
    if (style.kind === "row") return this.table(paragraphs);
    const picture = style.kind === "picture" && this.pictures.get(style.exhibit);
    if (picture) {
      const [{ head }] = paragraphs;
      const drawn = drawing(picture, style.width, `picture${style.exhibit}`, ++this.drawings);
      const end = () => this.markOf(paragraphs[0]);
      const caption = runs.length ? this.paragraph(runs, named("Caption"), 0, "", end()) : "";
      return paragraph(named("Caption") + end(), this.tracked(head, drawn)) + caption;
    }
    return paragraphs.map((it) => this.inBody(it)).join("");
  }

  header(runs: Run[]): string {
    return this.paragraph(runs, named(HEADER_STYLE));
  }

  footnote(number: number, texts: Paragraph[]): string {
    const opening = `<w:r>${NOTE_NUMBER}<w:footnoteRef/></w:r><w:r>${text(" ")}</w:r>`;
    const paragraphs = texts.map((it, index) => {
      const end = index < texts.length - 1 ? this.markOf(it) : "";
      return this.paragraph(it.runs, named("FootnoteText"), 0, index ? "" : opening, end);
    });
    if (!texts.length) paragraphs.push(this.paragraph([], named("FootnoteText"), 0, opening));
    return `<w:footnote w:id="${number}">${paragraphs.join("")}</w:footnote>`;
  }

  comment({ by, text: words }: WordComment, number: number): string {
    const lines = words.split(/\r?\n/).map((text) => this.paragraph([{ text, emphases: [] }]));
    lines.push(lines.pop()!.replace("<w:p>", `<w:p w14:paraId="${paragraphId(number)}">`));
    return `<w:comment w:id="${this.firstComment + number}" ${signature(by)}>${lines.join("")}</w:comment>`;
  }

  private inBody(own: Paragraph): string {
    const { accepted, rejected, by } = this.endings.get(own)!;
    if (own.wasFirst && own.number === 1) this.counters = [];
    this.known.set(own, this.properties(own));
    const [now, was] = [accepted, rejected].map((it) => this.known.get(it) ?? this.properties(it));
    const { former = { style: rejected.style, by } } = rejected;
    const before =
      (rejected.former ? this.uncounted(rejected) : was) + margin(indentOf(former.style));
    const isRestyled = former.by && before !== now + margin(indentOf(accepted.style));
    const change = isRestyled
      ? `<w:pPrChange ${this.revision(former.by!)}><w:pPr>${before}</w:pPr></w:pPrChange>`
      : "";
    const bookmarks = (own.anchors ?? []).map((it) => [`w:id="${this.bookmarks++}"`, it]);
    const opening = bookmarks.map(([id, it]) => `<w:bookmarkStart ${id} w:name="_Ref${it}"/>`);
    const closing =
      bookmarks.map(([id]) => `<w:bookmarkEnd ${id}/>`).join("") + this.pageBreak(own);
    const end = this.markOf(own) + change;
    return this.paragraph(own.runs, now, indentOf(accepted.style), opening.join(""), end, closing);
  }

  private pageBreak({ style, head, former }: Paragraph): string {
    const [is, was] = [style, former?.style ?? style].map(({ kind }) => kind === "break");
    const change = is === was ? head : ({ kind: is ? "ins" : "del", by: former!.by } as const);
    return is || was ? this.tracked(change, '<w:r><w:br w:type="page"/></w:r>') : "";
  }

  /** The properties that track the end of a paragraph, if a change adds or deletes that. */
  private markOf(own: Paragraph, tag = "rPr"): string {
    const { mark } = this.endings.get(own)!;
    return mark ? `<w:${tag}><w:${mark.kind} ${this.revision(mark.by)}/></w:${tag}>` : "";
  }

  private revision(by: Claim): string {
    return `w:id="${this.revisions++}" ${signature(by)}`;
  }

  private tracked(revision: Revision | undefined, run: string): string {
    if (!revision || revision.kind === "format") return run;
    const content =
      revision.kind === "del"
        ? run
            .replace(/(<\/?w:)t\b(?=[ >])/g, "$1delText")
            .replace(/(<\/?w:)instrText/g, "$1delInstrText")
        : run;
    return `<w:${revision.kind} ${this.revision(revision.by)}>${content}</w:${revision.kind}>`;
  }

  /** The properties of a style that a paragraph no longer has. */
  private uncounted({ former, style: now, wasFirst }: Paragraph): string {
    const { style } = former!;
    if (style.kind !== "number") return this.properties({ style, runs: [] });
    if (wasFirst && now.kind !== "number")
      this.counters = [{ id: this.lists.push({ starts: [], dotted: 0 }) + 1, next: 1, path: [1] }];
    const id =
      this.counters[0]?.id ??
      this.lists.push({ starts: [], dotted: style.isDotted ? style.depth : 0 }) + 1;
    return listed(style.depth, id);
  }

  private paragraph(
    content: Run[],
    properties = "",
    indent = 0,
    opening = "",
    end = "",
    closing = "",
  ): string {
    const { runs, isLeftward } = directed(content);
    return paragraph(
      properties + (isLeftward ? "<w:bidi/>" : "") + margin(indent) + end,
      opening + runs.map((run) => this.run(run)).join("") + closing,
    );
  }

  private properties({ style, clause }: Paragraph): string {
    if (style.kind === "heading") return named(`Heading${style.level}`);
    if (style.kind === "quote") return named("Quote");
    if (!("depth" in style)) return "";
    return listed(style.depth, clause ? this.listOf(clause) : 1);
  }

  /** A new list is begun wherever Word's own counting would not give the number on screen. */
  private listOf(clause: Clause): number {
    const [{ depth, number, isDotted }, path] = [clause, pathOf(clause)];
    const rank = isDotted ? 0 : rankOf(clause);
    this.counters.length = depth + 1;
    const outer = this.counters[depth - 1];
    const expected = this.counters[depth] ?? (outer && { ...outer, next: 1 });
    // Word would go on in letters or Roman numerals where the screen gives way to digits.
    const changesNumerals =
      rank % 3 && this.counters[depth] && isSpelt(number) !== isSpelt(number - 1);
    const dotted = rank ? depth - rank : (this.dotted.get(clause) ?? 0);
    const fits = ({ dotted: own }: WordList) =>
      rank
        ? own === dotted
        : depth <= own && path.slice(0, depth).join() === expected.path.slice(0, depth).join();
    const countsOn =
      expected?.next === number && !changesNumerals && fits(this.lists[expected.id - 2]);
    const id = countsOn ? expected.id : this.lists.push({ starts: path, dotted }) + 1;
    this.counters[depth] = { id, next: number + 1, path };
    return id;
  }

  private table(paragraphs: Paragraph[]): string {
    const rows = paragraphs.map(cellsOf);
    const width = rows.reduce((most, { length }) => Math.max(most, length), 0);
    const twips = Math.floor(TABLE_TWIPS / width);
    const cell = (own: Paragraph, runs: Run[] = []) =>
      `<w:tc><w:tcPr><w:tcW w:w="${twips}" w:type="dxa"/></w:tcPr>${this.paragraph(runs, "", 0, "", this.markOf(own))}</w:tc>`;
    const row = (cells: Run[][], nth: number) =>
      `<w:tr>${this.markOf(paragraphs[nth], "trPr")}${Array.from({ length: width }, (_, index) => cell(paragraphs[nth], cells[index])).join("")}</w:tr>`;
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
    reference,
    comment,
    isLeftward,
    revision,
  }: DirectedRun): string {
    if (comment) {
      const id = `w:id="${this.firstComment + comment.number}"`;
      return comment.isEnd
        ? `<w:commentRangeEnd ${id}/><w:r><w:commentReference ${id}/></w:r>`
        : `<w:commentRangeStart ${id}/>`;
    }
    if (note) {
      const isFirst = this.unclaimed.delete(note.number);
      const sign = isFirst
        ? `<w:footnoteReference w:id="${note.number}"/>`
        : text(String(note.number));
      return this.tracked(revision, `<w:r>${NOTE_NUMBER}${sign}</w:r>`);
    }
    const look = (emphases: Emphasis[]) =>
      RUN_PROPERTIES.map(([emphasis, xml]) => (emphases.includes(emphasis) ? xml : "")).join("") +
      (isLeftward ? "<w:rtl/>" : "");
    // An exhibit has no address outside its dossier.
    if (link && exhibitAt(link)) link = undefined;
    const style = link ? '<w:rStyle w:val="Hyperlink"/>' : "";
    const change = revision?.former
      ? `<w:rPrChange ${this.revision(revision.by)}><w:rPr>${style}${look(revision.former)}</w:rPr></w:rPrChange>`
      : "";
    const properties = `<w:rPr>${style}${look(emphases)}${change}</w:rPr>`;
    if (reference && reference.reading !== BROKEN) {
      const instruction = `REF _Ref${reference.anchor} ${reference.isShort ? "\\n" : "\\w"} \\h`;
      return this.tracked(revision, field(instruction, reference.reading, properties));
    }
    const run = this.tracked(
      revision,
      `<w:r>${properties}${text(reference ? BROKEN : characters)}</w:r>`,
    );
    if (!link) return run;
    if (!this.links.has(link)) this.links.set(link, `link${this.links.size}`);
    return `<w:hyperlink r:id="${this.links.get(link)}">${run}</w:hyperlink>`;
  }
}

function paragraph(properties: string, content: string): string {
  return `<w:p><w:pPr>${properties}</w:pPr>${content}</w:p>`;
}

function field(instruction: string, result: string, properties = ""): string {
  const sign = (type: string) => `<w:r><w:fldChar w:fldCharType="${type}"/></w:r>`;
  return (
    `${sign("begin")}<w:r><w:instrText xml:space="preserve"> ${instruction} </w:instrText></w:r>` +
    `${sign("separate")}<w:r>${properties}${text(result)}</w:r>${sign("end")}`
  );
}

function margin(indent: number): string {
  return indent ? `<w:ind w:left="${INDENT_TWIPS * indent}"/>` : "";
}

function listed(depth: number, list: number): string {
  return `<w:numPr><w:ilvl w:val="${depth}"/><w:numId w:val="${list}"/></w:numPr>`;
}

function signature({ name, at_s }: Claim): string {
  const date = at_s ? ` w:date="${new Date(at_s * 1000).toISOString().replace(".000", "")}"` : "";
  return `w:author="${escape(visible(name))}"${date}`;
}

function paragraphId(comment: number): string {
  return (comment + 1).toString(16).toUpperCase().padStart(8, "0");
}

function threading({ parent }: WordComment, number: number): string {
  const reply = parent === undefined ? "" : ` w15:paraIdParent="${paragraphId(parent)}"`;
  return `<w15:commentEx w15:paraId="${paragraphId(number)}"${reply} w15:done="0"/>`;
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
