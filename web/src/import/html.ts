// Formatted text from HTML, which is how the clipboard and the reader of Markdown give it.
//
// The markup is read by a parser that makes no elements, so nothing in it can run or be fetched, and
// only the few values that a document knows come out.

import { Parser } from "htmlparser2";
import {
  isAnchor,
  type Reference,
  REFERENCE_SIGN,
  referenceAt,
  spellReference,
} from "../format/references";
import {
  exhibitAt,
  indented,
  indentOf,
  parseStyle,
  NOTE_SIGN,
  newNoteLabel,
  PLAIN,
  type Style,
} from "../format/styles";
import { Builder, type Imported, type Label, type Values } from "./builder";
import {
  type Attributes,
  continuesWordItem,
  declared,
  fontOf,
  isBacklink,
  isSignOfExcel,
  isWordComment,
  isWordLabel,
  noteDefined,
  noteReferred,
  wordBullet,
  wordCount,
  wordDepth,
  wordLevel,
  wordField,
} from "./dialects";
import { describeFixing, lostLink } from "./docx-fields";
import { isLaidOutAsTable, isSetApart, maySetApart } from "./html-layout";
import { BLACK_ON_WHITE, isLegible, type Look, lookOf, mayCover } from "./html-legibility";
import { List } from "./html-lists";
import { Sheet } from "./html-sheet";
import { Grid } from "./html-tables";
import { scriptOf, valuesOf } from "./html-values";
import { TRACKED_CHANGES } from "./losses";
import { inScript, type Script } from "./scripts";
import { bulletLabel, inFont, isSymbolic, UNKNOWN_SYMBOL } from "./symbols";

const words = (list: string) => new Set(list.split(" "));
const UNSEEN = words("head title script style template noscript xml datalist rp");
const HIDING_CSS = /(^|;)(display:none|mso-hide:all)/;
/** What a reader of the page sees and a document cannot hold. */
const FOREIGN = new Map([
  ["math", "an equation"],
  ["svg", "a drawing"],
  ["select", "a choice from a list"],
  ["rt", "a guide to pronunciation"],
  ...[...words("object embed iframe canvas video audio meter progress")].map(
    (tag) => [tag, "an embedded object"] as const,
  ),
]);
const BLOCKS = words(
  "p div li ul ol dl dt dd h1 h2 h3 h4 h5 h6 blockquote pre table caption tr td th section article header footer aside nav main figure figcaption address hr center details summary form fieldset legend",
);
const BLOCK_CSS = /display:\s*(block|flex|grid|list-item|table)/;

/** What an element passes on to those inside it. */
interface Context {
  values: Values;
  /** Never that of an item or a row, which the builder gives to the right paragraph. */
  style: Style;
  look: Look;
  keepsSpaces?: boolean;
  isUnseen?: boolean;
  /** Whether it is unseen only for its style, so that its words are missed. */
  isHidden?: boolean;
  /** Whether it is a link to or from a footnote, of which only a sign is kept. */
  isNoteLink?: boolean;
  /** Whether it takes its place, as a cell or an item, and shows no words there. */
  isBlank?: boolean;
  /** Whether the elements just inside it are laid out as boxes, each apart from the next. */
  partsChildren?: boolean;
  /** If it is a style sheet, the media that it is for. */
  sheetMedia?: string;
  script?: Script;
  font?: string;
  list?: List;
  /** That of the table that it is in, unless that table has to be run together as text. */
  grid?: Grid;
  /** The text that Word writes before a list's item, which is being collected. */
  label?: { text: string };
  /** What the end of this element does. It alone is not passed on. */
  close?: () => void;
}

export interface FromHtml extends Imported {
  /** Whether the markup gave characters that its plain text lacks, such as a raised digit or a label. */
  addsCharacters: boolean;
  /**
   * Whether it begins in a numbered list without saying at which item. A browser copies a list from
   * where the selection began, and writes it as if it began there.
   */
  mayBeginMidList: boolean;
}

/** `staying` has the anchors of the document that it is for. */
export function fromHtml(html: string, staying = new Set<string>()): FromHtml {
  const coming = Array.from(html.matchAll(/ data-anchor="(\d+)"/g), ([, anchor]) => anchor);
  const reader = new Reader(staying, new Set(coming));
  new Parser(reader).end(html);
  return reader.finish();
}

class Reader {
  private readonly builder = new Builder();
  /** Rows that were copied from a spreadsheet may come with no table around them. */
  private readonly stack: Context[] = [
    { values: {}, style: PLAIN, look: BLACK_ON_WHITE, grid: new Grid() },
  ];
  /** The label that each note of the source has here, and the labels whose text has come. */
  private readonly labels = new Map<string, string>();
  private readonly defined = new Set<string>();
  /** Where a link refers to each note, whose words are lost unless that note's text comes too. */
  private readonly linked = new Map<string, string>();
  /** The notes that this editor copied. */
  private readonly ownNotes = new Set<string>();
  private readonly sheet = new Sheet();
  private wordDepth = 0;
  private wordLevel = "";
  private isInRow = false;
  private isFromExcel = false;
  private hasWords = false;
  private addsCharacters = false;
  private mayBeginMidList = false;

  constructor(
    private readonly staying: Set<string>,
    private readonly coming: Set<string>,
  ) {}

  private get context(): Context {
    return this.stack.at(-1)!;
  }

  onopentag(tag: string, written: Attributes) {
    const [outer, css] = [this.context, this.sheet.styleOf(tag, written)];
    const attributes: Attributes = { ...written, style: css };
    const values = valuesOf(tag, attributes, css, outer.values);
    const anchor = written["data-anchor"] ?? "";
    if (BLOCKS.has(tag))
      values.anchor = isAnchor(anchor) && !this.staying.has(anchor) ? anchor : "";
    const sheetMedia = tag === "style" ? (written.media ?? "") : undefined;
    const context: Context = { ...outer, values, close: undefined, sheetMedia };
    this.stack.push(context);
    this.isFromExcel ||= isSignOfExcel(tag, attributes);
    this.hide(tag, attributes, css, context);
    if (context.isUnseen) return;
    context.look = lookOf(coloursOf(tag, written) + css, outer.look);
    if (mayCover(css)) this.builder.omit("a box that its style may have laid over some words");
    if (/^mso(Ins|Del)$/.test(written.class ?? ""))
      this.builder.omit(`${TRACKED_CHANGES}, which are only underlined or struck out here`);
    if (/^(file:|#_Ref|#_Toc)/.test(written.href ?? "") && !noteReferred(tag, written))
      this.builder.omit(lostLink(written.href!));
    context.font = fontOf(attributes) ?? outer.font;
    context.keepsSpaces ||= tag === "pre" || /white-space:\s*(pre|break-spaces)/.test(css);
    context.script = scriptOf(tag, css) ?? outer.script;
    const visibility = declared("visibility", css);
    if (visibility) context.isBlank = visibility.includes("hidden");
    context.partsChildren = /flex|grid/.test(declared("display", css) ?? "");
    if (outer.partsChildren) this.builder.writeCollapsed(" ", {});
    this.wordDepth = wordDepth(css) ?? this.wordDepth;
    this.wordLevel = wordLevel(css) ?? this.wordLevel;
    this.open(tag, attributes, css, context);
    if (isLaidOutAsTable(tag, written.role, css))
      this.builder.omit("the columns in which a style laid out the next words");
    if (context.close) return;
    if (tag === "button" || isSetApart(css)) context.close = () => this.builder.partFigures();
    else if (maySetApart(css)) context.close = () => this.builder.doubtFigures();
    context.close?.();
  }

  oncomment(comment: string) {
    const fixing = describeFixing(wordField(comment) ?? "");
    if (fixing && !this.context.isUnseen) this.builder.omit(fixing);
  }

  onclosetag() {
    if (this.stack.length > 1) this.stack.pop()!.close?.();
    if (this.context.partsChildren && !this.context.isUnseen) this.builder.writeCollapsed(" ", {});
  }

  ontext(source: string) {
    const { isUnseen, isHidden, isBlank, sheetMedia, label, keepsSpaces, script, font, values } =
      this.context;
    if (sheetMedia !== undefined) this.sheet.add(source, this.hasWords, sheetMedia);
    if (isHidden && source.trim()) this.builder.omit("hidden text");
    if (this.context.isNoteLink && /\S\s+\S/.test(source.replace(/note\s/i, "")))
      this.builder.omit("the words of a link to or from a footnote");
    if (isUnseen || isBlank) return;
    this.hasWords ||= !!source.trim();
    if (source.trim() && !isLegible(this.context.look))
      this.builder.omit("a style that may have hidden or altered the next words");
    const drawn = isSymbolic(font) ? inFont(source, font) : source;
    if (label) return void (label.text += drawn);
    if (drawn !== source && drawn.includes(UNKNOWN_SYMBOL)) this.builder.omit("a symbol");
    const text = inScript(drawn, script, this.builder);
    this.addsCharacters ||= text !== source;
    if (!keepsSpaces) return this.builder.writeCollapsed(text, values);
    for (const [index, line] of text.split(/\r\n?|\n/).entries()) {
      if (index) this.builder.breakLine();
      this.builder.write(line, values);
    }
  }

  finish(): FromHtml {
    const read = this.builder.finish();
    // A reference that was cut from a document and comes without its note must find that note again.
    const kept = new Map(
      [...this.labels]
        .filter(([, it]) => !this.defined.has(it))
        .map(([source, it]) => [it, source]),
    );
    for (const span of read.spans)
      if (span.attribute === "note")
        span.value = kept.get(span.value)?.slice(0, 64).toWellFormed() ?? span.value;
    // So must the text of a note that comes without its reference.
    const referred = new Set(read.spans.map((it) => it.attribute === "note" && it.value));
    const lone = [...this.ownNotes].filter((it) => !referred.has(this.labelOf(it)));
    const sources = new Map(lone.map((it) => [`note ${this.labelOf(it)}`, it]));
    for (const span of read.spans)
      if (span.attribute === "paragraph" && sources.has(span.value))
        span.value = `note ${sources.get(span.value)!.slice(0, 64).toWellFormed()}`;
    for (const [note, after] of this.linked)
      if (kept.has(this.labelOf(note)))
        read.losses.push({ what: "a footnote, and the words that refer to it", after });
    if (this.sheet.hasUnreadRule)
      read.losses.push({ what: "a rule of its style sheet that may strike, hide or number words" });
    const addsCharacters = this.addsCharacters || this.builder.hasPartedFigures;
    return { ...read, addsCharacters, mayBeginMidList: this.mayBeginMidList };
  }

  private hide(tag: string, attributes: Attributes, css: string, context: Context) {
    if (context.isUnseen) return void (context.isHidden &&= !UNSEEN.has(tag));
    const isComment = isWordComment(attributes);
    if (isComment) this.builder.omit("comments");
    // The plain text of a paste has Word's comments too.
    this.addsCharacters ||= isComment;
    context.isNoteLink = tag === "a" && isBacklink(attributes);
    const isMarkup =
      isComment || UNSEEN.has(tag) || context.isNoteLink || "data-drawn" in attributes;
    const isShut = "hidden" in attributes || (tag === "dialog" && !("open" in attributes));
    const isClipped = this.isFromExcel && tag === "span";
    context.isHidden = !isMarkup && !isClipped && (isShut || HIDING_CSS.test(css));
    context.isUnseen = isMarkup || context.isHidden;
  }

  private open(tag: string, attributes: Attributes, css: string, context: Context) {
    const [{ builder }, { grid }, note] = [this, context, noteReferred(tag, attributes)];
    const reference = referenceAt(attributes["data-reference"] ?? "");
    if (reference) this.openReference(reference, context);
    else if (note) {
      if (!attributes["data-note"]) this.linked.set(note, builder.place);
      builder.write(NOTE_SIGN, { note: this.labelOf(note) });
      context.isUnseen = context.isNoteLink = true;
    } else if (FOREIGN.has(tag)) {
      builder.omit(FOREIGN.get(tag)!);
      builder.writeCollapsed(" ", {});
      context.isUnseen = true;
    } else if (isWordLabel(css) && !context.label) this.openWordLabel(context);
    else if (tag === "img") builder.placePicture(exhibitAt(attributes.src ?? ""), context.style);
    else if (tag === "input") this.writeInput(attributes);
    else if (tag === "q") this.openQuotation(context);
    else if (tag === "bdo") builder.omit("the reversing of some text");
    else if (tag === "br") builder.breakLine();
    else if (/^t(head|body|foot)$/.test(tag)) grid?.beginGroup();
    else if (tag === "tr" && grid) this.openRow(context, grid);
    else if (/^t[dh]$/.test(tag) && grid) this.openCell(grid, attributes);
    else if (BLOCKS.has(tag) || BLOCK_CSS.test(css)) this.openBlock(tag, attributes, context);
  }

  private openReference(reference: Reference, context: Context) {
    if (![this.staying, this.coming].some((it) => it.has(reference.anchor)))
      return this.builder.omit("the updating of a reference, whose clause is not in this document");
    this.builder.write(REFERENCE_SIGN, { ...context.values, link: spellReference(reference) });
    context.isUnseen = true;
  }

  private openBlock(tag: string, attributes: Attributes, context: Context) {
    const [{ builder }, { style: around, list }] = [this, context];
    // The notes of a page are often the items of a list, whose numbers are then those of the notes.
    const isItem = tag === "li" && !noteDefined(attributes);
    context.style = this.styleOf(tag, attributes, around);
    // Only an item's first paragraph has its label, and the others are set in as far.
    if (isItem && list && context.style.kind === "plain") context.style = indented(list.depth + 1);
    builder.breakParagraph(context.style);
    if (tag === "table") this.openTable(context);
    if (tag === "ul" || tag === "ol") context.list = new List(tag, attributes, list, builder);
    const isCounted = !this.hasWords && !!list?.beginsByCounting(attributes);
    const own = parseStyle(attributes["data-style"] ?? "");
    const label: Label | undefined =
      "depth" in own
        ? { depth: own.depth, own }
        : isItem
          ? list?.label(attributes, builder)
          : undefined;
    this.mayBeginMidList ||= isCounted && !!label?.text;
    if (label) builder.beginItem(label);
    this.addsCharacters ||= !!label?.text;
    const openedAt = builder.progress;
    context.close = () => {
      // Where spaces are kept, so are empty paragraphs.
      const isEmpty = /^(p|li|h\d|blockquote)$/.test(tag) && openedAt === builder.progress;
      if (isEmpty && context.keepsSpaces) builder.beginParagraph();
      if (tag === "li" || tag === "p") builder.endItem();
      if (tag === "table" && context.grid) this.endRow();
      builder.breakParagraph(around);
    };
  }

  private openTable(context: Context) {
    context.grid = this.builder.isConfined ? undefined : new Grid();
    if (context.grid) this.builder.beginTable();
    else this.builder.omit("the grid of a table inside a table or a footnote");
  }

  private openRow(context: Context, grid: Grid) {
    this.beginRow(grid);
    const { place } = this.builder;
    context.close = () => {
      if (grid.mayLackItsStart)
        this.builder.omit("the columns of a first row that has fewer cells than the next", place);
      this.endRow();
    };
  }

  /** A cell that is in no row begins one, which lasts until the next row or the end of the table. */
  private openCell(grid: Grid, attributes: Attributes) {
    if (!this.isInRow) this.beginRow(grid);
    this.builder.beginCell(grid.place(attributes));
  }

  private beginRow(grid: Grid) {
    this.endRow();
    grid.beginRow();
    this.builder.beginRow();
    this.isInRow = true;
  }

  private endRow() {
    if (this.isInRow) this.builder.endRow();
    this.isInRow = false;
  }

  private openQuotation(context: Context) {
    this.builder.write("“", context.values);
    context.close = () => this.builder.write("”", context.values);
  }

  private openWordLabel(context: Context) {
    const label = (context.label = { text: "" });
    this.addsCharacters = true;
    context.close = () => {
      const text = label.text.replace(/\s+/g, " ").trim();
      const [{ builder, wordDepth: depth }, sign] = [this, wordBullet(text)];
      const number = wordCount(text, this.sheet.wordNumerals.get(this.wordLevel));
      if (text)
        builder.beginItem(sign ? bulletLabel(depth, sign, builder) : { depth, text, number });
    };
  }

  private writeInput(attributes: Attributes) {
    const type = attributes.type?.toLowerCase() ?? "text";
    if (type === "hidden" || type === "password") return;
    const box = "checked" in attributes ? "☒" : "☐";
    const shown = type === "checkbox" || type === "radio" ? box : (attributes.value ?? "");
    this.builder.writeCollapsed(` ${shown} `, this.context.values);
    this.addsCharacters = true;
  }

  private styleOf(tag: string, attributes: Attributes, around: Style): Style {
    const note = noteDefined(attributes);
    if (note) {
      this.defined.add(this.labelOf(note));
      if (attributes["data-style"]) this.ownNotes.add(note);
      return { kind: "note", label: this.labelOf(note) };
    }
    if (around.kind === "note") return around;
    const own = parseStyle(attributes["data-style"] ?? "");
    if (/picture|break|header/.test(own.kind) || indentOf(own)) return own;
    if (/^h[1-6]$/.test(tag)) return { kind: "heading", level: Number(tag[1]) };
    if (continuesWordItem(attributes)) return indented(this.wordDepth + 1);
    const isQuote = tag === "blockquote" || /Mso(Intense)?Quote/.test(attributes.class ?? "");
    return isQuote ? { kind: "quote" } : around;
  }

  private labelOf(source: string): string {
    if (!this.labels.has(source)) this.labels.set(source, newNoteLabel());
    return this.labels.get(source)!;
  }
}

/** The colours that attributes give, as a style. */
function coloursOf(tag: string, { color, bgcolor }: Attributes): string {
  const ink = tag === "font" && color ? `color:${color};` : "";
  return (ink + (bgcolor ? `background:${bgcolor};` : "")).toLowerCase();
}
