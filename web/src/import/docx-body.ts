// Walks the body and the notes of a Word file, and writes what Word shows with its tracked changes all
// rejected, or all accepted. An element that is not known here is reported, and whatever words are in it are kept.

import { quoted } from "./quoting";
import { HEADER_STYLE } from "../export/docx-styles";
import { indented, MOST_CELLS, NOTE_SIGN, newNoteLabel, PLAIN, type Style } from "../format/styles";
import { Builder } from "./builder";
import { Bindings } from "./docx-bindings";
import { Covers } from "./docx-covers";
import { Fields, follow } from "./docx-fields";
import { framingOf } from "./docx-framing";
import { Nesting } from "./docx-nesting";
import { Labeller, type Marker } from "./docx-numbering";
import type { Part } from "./docx-package";
import type { References } from "./docx-references";
import type { Position } from "./docx-regions";
import { Review, SHOWN, UNSHOWN } from "./docx-review";
import { shapesOf } from "./docx-shapes";
import { type Look, scriptOf, Styles } from "./docx-styles";
import { inFont, UNKNOWN_SYMBOL } from "./symbols";
import { type Element, NOTHING } from "./docx-xml";
import type { Embedded } from "./framing";
import { PLACE_CHARS } from "./losses";
import { inScript } from "./scripts";

const MOST_PICTURES = 100;

const PARTLY_HIDDEN = "a picture that Word may partly hide or alter, so paste a screenshot of it";
/** What stands for a field that has not been filled in. */
const BLANK = "______";

const named = (list: string) => new Set(list.split(" ").map((name) => `w:${name}`));
/** These show nothing, or are read along with the element that they describe. */
const SILENT = named(
  "pPr rPr tblPr tblPrEx tblGrid trPr tcPr sdtPr sdtEndPr sectPr smartTagPr customXmlPr fldData " +
    "bookmarkStart bookmarkEnd permStart permEnd proofErr lastRenderedPageBreak footnoteRef endnoteRef " +
    "moveFromRangeStart moveFromRangeEnd moveToRangeStart moveToRangeEnd " +
    "delText delInstrText",
);
const COMMENT_MARKS = named("commentRangeStart commentRangeEnd commentReference");
/** These add nothing to what is inside them. */
const WRAPPERS = named("body sdtContent customXml smartTag dir bdo ruby rubyBase");
const CHARACTERS = new Map([
  ["w:tab", "\t"],
  ["w:ptab", "\t"],
  ["w:noBreakHyphen", "\u2011"],
  ["w:softHyphen", "\u00ad"],
]);
/** What a document here cannot hold. */
const FOREIGN = new Map([
  ["w:altChunk", "an embedded document"],
  ["w:subDoc", "an embedded document"],
  ["w:rubyPr", "a guide to pronunciation"],
  ["w:rt", "a guide to pronunciation"],
]);

/** What an element passes on to those inside it. */
interface Context {
  part: Part;
  /** The body, the text boxes, the footnotes and the endnotes each count their lists apart. */
  story: "body" | "box" | Part;
  /** The style of the paragraph, which inside a note is that of the note. */
  style: Style;
  paragraph: Element;
  /** The innermost table. */
  table?: Element;
  /** The cell of that table. */
  cell?: Element;
  /** What the table's style gives that cell. */
  cellStyles?: Element[];
  /** Where each row of that table is, and each cell of the row. */
  rows?: Map<Element, Position>;
  cells?: Map<Element, Position>;
  rowPosition?: Position;
  /** How many columns the widest row of that table covers. */
  width?: number;
  /** How far the paragraph as a whole is moved up from its line, in half-points. */
  baseline?: number;
  look?: Look;
  link?: string;
  /** The empty field that it is the prompt of. */
  prompt?: { isWritten: boolean };
  /** The column of the next cell, unless the table has to be run together as text. */
  row?: { column: number };
}

export class BodyReader {
  readonly builder = new Builder();
  readonly review: Review;
  /** The text shows each of these as if its index were the id of an exhibit. */
  readonly pictures: Embedded[] = [];
  /** Whether a colour or the like sets some words off, which may be a style's doing. */
  isMarked = false;
  private picturesRead = 0;
  private readonly fields: Fields;
  private readonly bindings: Bindings;
  private readonly styles: Styles;
  private readonly numbering: Element;
  private readonly labellers = new Map<Context["story"], Labeller>();
  private readonly covers = new Map<Part, Covers>();
  private readonly nesting: Nesting;
  /** The label of each note that is referred to, by its kind and id. */
  private readonly notes = new Map<string, string>();
  /** Each note that the file has, by the same. */
  private readonly written = new Map<string, [Part, Element]>();
  /** What joins the next paragraph: a dropped capital, or one whose end a tracked change has deleted. */
  private carried: Element[] = [];
  /** The last of the paragraphs whose words are carried. */
  private carrier = NOTHING;
  /** Text boxes, which are read after the paragraph that they are tied to. */
  private boxes: Element[] = [];
  /** Whether a space here only parts a note's text from its number. */
  private isAtNoteStart = false;

  constructor(
    private readonly main: Part,
    acceptsChanges: boolean,
    /** The label of each note, which every reading of the file shares. */
    private readonly labels: Map<string, string>,
    private readonly references: References,
  ) {
    this.fields = new Fields(this.builder, references);
    this.review = new Review(this.builder, acceptsChanges, (text, run, paragraph) => {
      const look = this.styles.look(run.child("w:rPr"), { paragraph });
      return look.isHidden
        ? ""
        : quoted(inFont(text, look.font), scriptOf(look), !!look.values.strike);
    });
    this.bindings = new Bindings(main);
    this.styles = new Styles(this.review.prepare(main.related("styles").root));
    this.nesting = new Nesting(this.styles.marginOf(NOTHING));
    this.numbering = main.related("numbering").root;
  }

  readAll() {
    const body = this.review.prepare(this.main.root).child("w:body");
    if (!body) throw new SyntaxError("There is no body.");
    for (const part of ["footnotes", "endnotes"].map((role) => this.main.related(role)))
      for (const note of this.review.prepare(part.root).children)
        this.written.set(`${note.name}Reference ${note.attributes["w:id"]}`, [part, note]);
    const header = ownHeader(this.main);
    if (header) {
      const setting = { part: header, story: header, paragraph: NOTHING };
      this.readBlocks(this.review.prepare(header.root), { ...setting, style: { kind: "header" } });
    }
    this.readBlocks(body, { part: this.main, story: "body", style: PLAIN, paragraph: NOTHING });
    for (const [name, label] of this.notes) {
      const [part, note] = this.written.get(name) ?? [];
      this.fields.endAll();
      this.isAtNoteStart = true;
      if (part && note)
        this.readBlocks(note, {
          part,
          story: part,
          style: { kind: "note", label },
          paragraph: NOTHING,
        });
      else this.builder.omit("the text of a note, which the file lacks");
    }
    this.fields.endAll();
  }

  private readBlocks(container: Element, context: Context) {
    this.readInside(container, context);
    this.endJoining(context);
  }

  /** Words that were waiting to join the next paragraph keep their own, and its number, if there is none. */
  private endJoining(context: Context) {
    const hasWords = this.carried.some(
      (it) => !SILENT.has(it.name) && !UNSHOWN.includes(it.name) && it.find("w:t").length,
    );
    if (hasWords) this.writeParagraph(this.carrier, this.carried.splice(0), context);
    this.builder.breakParagraph(context.style);
    for (const element of this.carried.splice(0)) this.read(element, context);
  }

  private readInside({ children }: Element, context: Context) {
    for (const child of children) this.read(child, context);
  }

  private read(element: Element, context: Context): void {
    const [{ name, attributes }, { builder, fields }] = [element, this];
    if (SHOWN.includes(name) || UNSHOWN.includes(name))
      return this.readMarked(element, () => this.readInside(element, context));
    if (COMMENT_MARKS.has(name)) return this.review.mark(element);
    if (name === "w:dir" || name === "w:bdo")
      builder.omit("the direction that was set for some words");
    if (name === "w:bookmarkStart")
      this.references.bookmarks.set(attributes["w:name"] ?? "", builder.point[0]);
    if (SILENT.has(name)) return;
    if (WRAPPERS.has(name)) return this.readInside(element, context);
    if (CHARACTERS.has(name)) return this.write(CHARACTERS.get(name)!, context);
    if (FOREIGN.has(name)) return builder.omit(FOREIGN.get(name)!);
    switch (name) {
      case "w:p":
        return this.readParagraph(element, context);
      case "w:r": {
        const look = this.styles.look(element.child("w:rPr"), {
          ...context,
          isHeading: context.style.kind === "heading" && !builder.isConfined,
          isLink: !!(context.link ?? fields.link),
        });
        this.review.beginRun(element);
        const read = () => this.readInside(element, { ...context, look });
        return this.readMarked(element.child("w:rPr")?.child("w:rPrChange"), read);
      }
      case "w:t":
        return this.writeInFont(element.text, context.look?.font, context);
      case "w:sym": {
        const char = String.fromCharCode(parseInt(attributes["w:char"] ?? "", 16) || 0xf000);
        return this.writeInFont(char, attributes["w:font"], context);
      }
      case "w:br":
      case "w:cr":
        if (context.look?.isHidden || fields.isInInstruction) return;
        if (attributes["w:type"] === "page" && context.story === "body")
          return builder.breakPage(context.style);
        return /page|column/.test(attributes["w:type"] ?? "")
          ? builder.breakParagraph(context.style)
          : builder.breakLine();
      case "w:hyperlink": {
        const [target, anchor] = [context.part.target(attributes["r:id"]), attributes["w:anchor"]];
        const link = follow(target ?? "", anchor, builder);
        return this.readInside(element, { ...context, link });
      }
      case "w:sdt": {
        const [shown, stored] =
          this.bindings.mismatchIn(element)?.map((it) => it.slice(0, PLACE_CHARS).toWellFormed()) ??
          [];
        if (shown) builder.omit(`“${shown}”, which Word shows in place of “${stored}”`);
        if (!element.child("w:sdtPr")?.flag("w:showingPlcHdr"))
          return this.readInside(element, context);
        const words = element
          .find("w:t")
          .map(({ text }) => text)
          .join("")
          .slice(0, PLACE_CHARS)
          .toWellFormed();
        if (words) builder.omit(`the prompt “${words}” of a field that is not filled in`);
        return this.readInside(element, { ...context, prompt: { isWritten: false } });
      }
      case "w:fldSimple":
        fields.begin(attributes["w:instr"] ?? "");
        if (element.children.length) fields.beginResult();
        this.readInside(element, context);
        return this.write(fields.end(), context);
      case "w:fldChar":
        if (attributes["w:fldCharType"] === "begin")
          return fields.begin("", element.child("w:ffData"));
        if (attributes["w:fldCharType"] === "separate") return fields.beginResult();
        return this.write(fields.end(), context);
      case "w:instrText":
        return fields.instruct(element.text);
      case "w:footnoteReference":
      case "w:endnoteReference":
        return this.referToNote(element, context);
      case "w:tbl":
        this.endJoining(context);
        if (builder.isConfined) builder.omit("the grid of a table inside a table or a footnote");
        else builder.beginTable();
        if (element.child("w:tblPr")?.flag("w:bidiVisual"))
          builder.omit(
            "the right-to-left direction of a table, whose first column is on the left here",
          );
        if (this.styles.mayStrikePartOf(element))
          builder.omit("the striking or hiding of part of a table by its style");
        return this.readInside(element, {
          ...context,
          table: element,
          width: widthOf(element),
          rows: positionsOf(rowsOf(element)),
        });
      case "w:tr":
        return this.readMarked(changeIn(element.child("w:trPr")), () =>
          this.readRow(element, context),
        );
      case "w:tc":
        return this.readCell(element, context);
      case "w:drawing":
      case "w:pict":
      case "w:object":
        return this.readDrawing(element, context);
      case "m:oMath":
      case "m:oMathPara":
        builder.omit("an equation");
        return this.write(" ", context);
      default:
        builder.omit(`something that Word calls ${name}`);
        return this.readInside(element, context);
    }
  }

  /** Reads some content, unless `mark` is that of a tracked change which leaves it out. */
  private readMarked(mark: Element | undefined, read: () => void) {
    if (mark) this.review.change(mark, read);
    else read();
  }

  private readParagraph(paragraph: Element, outer: Context) {
    const mark = paragraph.child("w:pPr")?.child("w:rPr");
    const frame = paragraph.child("w:pPr")?.child("w:framePr");
    const { children } = paragraph;
    this.carrier = paragraph;
    if (mark?.child("w:del") || mark?.child("w:moveFrom")) this.carried.push(...children);
    else if (/drop|margin/.test(frame?.attributes["w:dropCap"] ?? ""))
      this.carried.push(...children.map(onTheLine));
    else this.writeParagraph(paragraph, [...this.carried.splice(0), ...children], outer);
  }

  private writeParagraph(paragraph: Element, content: Element[], outer: Context) {
    const mark = paragraph.child("w:pPr")?.child("w:rPr");
    const [{ builder }, setting] = [this, { ...outer, paragraph }];
    const looks = paragraph.find("w:r").map((run) => this.styles.look(run.child("w:rPr"), setting));
    const baseline = looks.every(({ shift }) => shift === looks[0].shift) ? looks[0]?.shift : 0;
    const markLook = this.styles.look(mark, setting);
    const isShown = [markLook, ...looks].some((it) => !it.isHidden);
    const isSectionBreak = !looks.length && paragraph.child("w:pPr")?.child("w:sectPr");
    // A hidden paragraph is counted, which is how Word itself skips numbers.
    const marker = isSectionBreak
      ? undefined
      : this.labellerOf(outer.story).next(paragraph, markLook, builder);
    const kind = /note|header/.test(outer.style.kind)
      ? outer.style
      : this.styles.kindOf(paragraph, !!marker?.label);
    const isInFlow = outer.story === "body" && !outer.table && isShown && (looks.length || marker);
    const indent = isInFlow ? this.indentOf(paragraph, marker) : 0;
    // What is under a numbered heading is no part of an item.
    if (isInFlow && kind.kind === "heading") this.nesting.indentAt(0);
    const style = kind.kind === "plain" ? indented(indent) : kind;
    const context = { ...setting, style, baseline };
    builder.breakParagraph(style);
    if (isInFlow && this.styles.beginsPage(paragraph)) builder.beginPage(style);
    if (marker?.label && isShown) {
      const depth = isInFlow ? indent - 1 : marker.depth;
      builder.beginItem({ ...marker.label, depth, isApart: outer.story === "box" });
    }
    const openedAt = builder.progress;
    this.readMarked(paragraph.child("w:pPr")?.child("w:pPrChange"), () => {
      for (const element of content) this.read(element, context);
    });
    builder.direct(this.styles.isLeftward(paragraph));
    if (isShown && openedAt === builder.progress) builder.keepLine();
    for (const box of this.boxes.splice(0)) this.readBlocks(box, { ...outer, story: "box" });
  }

  private labellerOf(story: Context["story"]): Labeller {
    if (!this.labellers.has(story))
      this.labellers.set(story, new Labeller(this.numbering, this.styles));
    return this.labellers.get(story)!;
  }

  /** How many levels the words of a paragraph in the body are set in. */
  private indentOf(paragraph: Element, marker?: Marker): number {
    if (marker?.label) return this.nesting.enter(marker) + 1;
    if (marker && !marker.margin) return marker.depth + 1;
    return this.nesting.indentAt(marker?.margin ?? this.styles.marginOf(paragraph));
  }

  private readRow(element: Element, around: Context) {
    if (element.child("w:trPr")?.flag("w:hidden")) return this.builder.omit("a hidden row");
    const cells = positionsOf(element.find("w:tc"));
    const outer = { ...around, cells, rowPosition: around.rows?.get(element) };
    if (this.builder.isConfined) return this.readInside(element, { ...outer, row: undefined });
    this.builder.beginRow();
    const row = { column: columns(element.value("w:trPr", "w:gridBefore") ?? "0") };
    this.readInside(element, { ...outer, row });
    // Word lays such a row out by the widths of its cells, so one of them may stand under two headings.
    const width = row.column + columns(element.value("w:trPr", "w:gridAfter") ?? "0");
    if (width < outer.width!)
      this.builder.omit("the layout of a row with fewer cells than its table");
    this.builder.endRow();
  }

  private readCell(cell: Element, context: Context) {
    const [{ row }, properties] = [context, cell.child("w:tcPr") ?? NOTHING];
    if (row) {
      this.builder.beginCell(row.column);
      row.column += spanOf(cell);
    }
    const merges = properties.child("w:gridSpan") ?? properties.child("w:hMerge");
    if (merges || properties.value("w:vMerge") === "restart")
      this.builder.omit("the merging of cells");
    // A cell that the one above covers holds an empty paragraph, which may be a copy of a numbered one.
    const isCovered = properties.child("w:vMerge") && properties.value("w:vMerge") !== "restart";
    if (isCovered && !cell.find("w:r").length) {
      if (cell.find("w:numPr").length) this.builder.omit("a number in a merged cell");
    } else {
      if (isCovered && cell.find("w:t").length)
        this.builder.omit("the hiding of a cell by the one above it");
      const [{ table, rowPosition }, position] = [context, context.cells?.get(cell)];
      const cellStyles =
        table && rowPosition && position && this.styles.ofCell(table, rowPosition, position);
      this.readMarked(changeIn(properties), () =>
        this.readBlocks(cell, { ...context, cell, cellStyles }),
      );
    }
  }

  private readDrawing(drawing: Element, context: Context) {
    if (context.look?.isHidden) return this.builder.omit("a hidden picture");
    if (context.prompt) return this.builder.omit("the stand-in for a picture that is not chosen");
    const shown = drawing.find("w:txbxContent", "a:blip", "v:imagedata");
    const hasOtherWords = drawing.find("a:t", "v:textpath", "c:chart").length > 0;
    const hasBareShape = shapesOf(drawing).some(
      (it) => !it.image && !it.element.find("w:txbxContent").length,
    );
    if (!shown.length || hasBareShape || hasOtherWords || drawing.name === "w:object")
      this.builder.omit("a chart, a shape or an embedded object");
    if (!drawing.child("wp:anchor")) this.builder.partFigures();
    for (const element of shown) {
      if (element.name === "w:txbxContent") {
        this.builder.omit("the frame of a text box, whose words follow the paragraph");
        this.boxes.push(element);
      } else this.readPicture(element, drawing, context);
    }
  }

  private readPicture(image: Element, drawing: Element, { part, style }: Context) {
    const target = part.target(image.attributes["r:embed"] ?? image.attributes["r:id"]) ?? "";
    const extension = /\.(png|jpe?g|gif)$/i.exec(target)?.[1].toLowerCase().replace("jpg", "jpeg");
    const bytes = !this.builder.isConfined && extension && part.file(target);
    if (!bytes || ++this.picturesRead > MOST_PICTURES)
      return this.builder.placePicture(undefined, style);
    if (!this.covers.has(part)) this.covers.set(part, new Covers(part.root, this.styles));
    const shape = this.covers
      .get(part)!
      .inFullView(drawing)
      .find((it) => it.image === image);
    const framing = shape && framingOf(shape);
    if (!framing) return this.builder.omit(PARTLY_HIDDEN);
    this.builder.placePicture(`${this.pictures.length}`, style);
    this.pictures.push({ bytes: new Uint8Array(bytes), extension, framing });
  }

  private referToNote({ name, attributes }: Element, { look }: Context) {
    if (look?.isHidden) return this.builder.omit("a hidden note");
    if (name === "w:endnoteReference" || attributes["w:customMarkFollows"])
      this.builder.omit("the sign of a note, which is numbered among the footnotes here");
    const key = `${name} ${attributes["w:id"]}`;
    if (!this.labels.has(key)) this.labels.set(key, newNoteLabel());
    this.notes.set(key, this.labels.get(key)!);
    this.builder.write(NOTE_SIGN, { note: this.notes.get(key) });
    this.review.wrote(NOTE_SIGN.length);
  }

  private write(source: string, { look, link, baseline, prompt }: Context) {
    if (!source || prompt?.isWritten) return;
    if (this.fields.isInInstruction) return this.fields.instruct(source);
    if (look?.isHidden) return this.builder.omit("hidden text");
    if (prompt) {
      prompt.isWritten = true;
      return this.builder.write(BLANK, {});
    }
    const text = (this.isAtNoteStart ? source.replace(/^\s/, "") : source).replace(
      /\r\n?|\n/g,
      " ",
    );
    this.isAtNoteStart = false;
    if (look?.isIllegible && text.trim())
      this.builder.omit("a colour or a size that may have hidden the next words");
    if (look?.isInCapitals && text !== text.toUpperCase())
      this.builder.omit("the showing of some text in capitals");
    if (look?.isMarked && text.trim()) this.isMarked = true;
    const reference = this.fields.referenceFor(text);
    const values = { ...look?.values, link: reference?.link ?? link ?? this.fields.link };
    const written =
      reference?.text ?? inScript(text, look && scriptOf(look, baseline), this.builder);
    this.builder.write(written, values);
    this.review.wrote(written.length);
  }

  private writeInFont(source: string, font: string | undefined, context: Context) {
    const text = inFont(source, font);
    if (text.includes(UNKNOWN_SYMBOL)) this.builder.omit("a symbol");
    this.write(text, context);
  }
}

/** The file's header, if it is one line that an export wrote. */
export function ownHeader(main: Part): Part | undefined {
  const section = main.root.child("w:body")?.child("w:sectPr") ?? NOTHING;
  const usual = section
    .all("w:headerReference")
    .find((it) => it.attributes["w:type"] === "default");
  const target = main.target(usual?.attributes["r:id"]);
  const part = target ? main.at(target) : undefined;
  const [line, ...others] = part?.root.children ?? [];
  return line?.value("w:pPr", "w:pStyle") === HEADER_STYLE && !others.length ? part : undefined;
}

/** A dropped capital is moved down to fill several lines, which does not make it a lowered letter. */
function onTheLine(run: Element): Element {
  const properties = run.child("w:rPr");
  if (properties)
    properties.children = properties.children.filter((it) => it.name !== "w:position");
  return run;
}

function rowsOf(table: Element): Element[] {
  const isShown = (properties = NOTHING) =>
    !properties.child("w:del") && !properties.flag("w:hidden");
  return table.find("w:tr").filter((row) => isShown(row.child("w:trPr")));
}

/** The mark of a tracked change among the properties of a row or a cell. */
function changeIn(properties = NOTHING): Element | undefined {
  return [...UNSHOWN, ...SHOWN].flatMap((name) => properties.all(name))[0];
}

function positionsOf(all: Element[]): Map<Element, Position> {
  return new Map(all.map((it, index) => [it, { index, count: all.length }]));
}

function widthOf(table: Element): number {
  const width = (row: Element) => row.find("w:tc").reduce((sum, cell) => sum + spanOf(cell), 0);
  return rowsOf(table).reduce((most, row) => Math.max(most, width(row)), 0);
}

function spanOf(cell: Element): number {
  return columns(cell.value("w:tcPr", "w:gridSpan") ?? "1") || 1;
}

function columns(written: string): number {
  return Math.min(MOST_CELLS, Math.max(0, parseInt(written) || 0));
}
