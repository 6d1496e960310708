// Puts formatted text together, paragraph by paragraph. Every importer writes through this, which
// sees to it that an item keeps its number and a cell its column, and that no two words are joined.

import type { RichText, Span } from "../format/formatting";
import { bulletAt, Counter, itemLabel, labelOf, numberLabelled, rankOf } from "../format/numbering";
import {
  DEEPEST,
  indented,
  type Item,
  MOST_CELLS,
  PLAIN,
  spellStyle,
  type Style,
} from "../format/styles";
import type { Attribute } from "../peer/types";
import { LEFTWARD, RIGHTWARD, runsLeftward } from "../text/direction";
import { type Loss, PLACE_CHARS } from "./losses";

const FIXED_LABELS =
  "the counting of labels that a list here cannot show, which are fixed text from the first";

const LEVEL_LINES = "the lines of a cell, which stood beside those of another";

export type Values = Partial<Record<Attribute, string>>;

export interface Imported extends RichText {
  losses: Loss[];
}

/** A place in the text that is being built: a paragraph, and an offset in it. */
export type Point = [paragraph: number, offset: number];

/** What stands before an item of a list. A bullet has no text. */
export interface Label {
  depth: number;
  text?: string;
  /** Its count in its list, if the source states that. The text alone cannot tell a third (c) from a hundredth. */
  number?: number;
  /** Whether it is counted apart from the items around it, as in a text box. */
  isApart?: boolean;
  /** The item, if it was copied from this editor. */
  own?: Item;
}

interface Paragraph {
  /** The `start` of a numbered item is its number. */
  style: Style;
  runs: { text: string; values: Values }[];
  /** In a row, the index of the last cell that was begun. */
  column: number;
}

export class Builder {
  /** Whether a space has been put between two figures that had none. */
  hasPartedFigures = false;
  /** The place of the first label that has become text, and so no longer counts. */
  private firstFixed?: string;
  private readonly paragraphs: Paragraph[] = [];
  private readonly losses: Loss[] = [];
  private readonly counter = new Counter();
  /** The first level whose latest label is text. No dotted label beneath that can count on. */
  private fixedLevel = Infinity;
  private latestText = "";
  /** The style of the paragraph that the next text will begin, unless that text carries one on. */
  private due?: Style = PLAIN;
  /** The label of an item that has no text yet. Only the item's first paragraph gets it. */
  private label?: Label;
  /** The formatting of a space that is written only if more text follows it in the paragraph. */
  private space?: Values;
  private isAtStart = true;
  private isInRow = false;
  /** Whether a line of the cell has ended since the last text. */
  private hasLineEnded = false;
  /** Whether the cell began with an empty line. */
  private isLowered = false;
  /** Whether something that is not text has come since the last text. */
  private isParted = false;
  /** Whether something may have set the last text off from the next. */
  private mayBeParted = false;
  private changes = 0;
  /** The length of the last paragraph. */
  private offset = 0;
  /** The columns of the row whose cells have text beyond their first line. */
  private readonly tallCells = new Set<number>();
  /** The lines and cells whose direction has not been given, each as its runs. */
  private undirected: Paragraph["runs"][] = [];

  /** Grows whenever text is added or a paragraph is begun. */
  get progress(): number {
    return this.changes;
  }

  /** Where the next text will go. */
  get point(): Point {
    return this.due ? [this.paragraphs.length, 0] : [this.paragraphs.length - 1, this.offset];
  }

  /** Whether the text now being written has room for neither a table nor a picture. */
  get isConfined(): boolean {
    return this.isInRow || (this.due ?? this.paragraphs.at(-1)!.style).kind === "note";
  }

  /** The last few words, by which a loss here can be found. */
  get place(): string {
    return this.latestText.trim().toWellFormed();
  }

  /** Records that something is not carried over at this place, or an earlier one. */
  omit(what: string, after = this.place) {
    this.losses.push({ what, after });
  }

  /** Has the next text begin a paragraph. A cell holds one line, so there this is only a space. */
  breakParagraph(style: Style) {
    if (this.isInRow) [this.space, this.hasLineEnded] = [this.space ?? {}, true];
    else this.due = style;
  }

  /**
   * Takes in which way the text since the last call ran. A line here goes by its first letter, so it is
   * given its direction only if its parts would then change places.
   */
  direct(isLeftward: boolean) {
    for (const runs of this.undirected.splice(0)) {
      const text = runs.map(({ text }) => text).join("");
      const hasParts = /\p{L}/u.test(text)
        ? LEFTWARD.test(text) && RIGHTWARD.test(text)
        : /\d[^\d\s]*\s\D*\d/.test(text);
      if (hasParts && runsLeftward(text) !== isLeftward)
        for (const run of runs)
          run.values = { ...run.values, direction: isLeftward ? "rtl" : "ltr" };
    }
  }

  /** Keeps a digit before this place from running into one after it. */
  partFigures() {
    this.isParted = true;
  }

  /** Has it reported if a digit before this place runs into one after it. */
  doubtFigures() {
    this.mayBeParted = true;
  }

  /** Keeps a line that may be empty. At the top of a cell, that sets the cell's words beside a later line. */
  keepLine() {
    this.beginParagraph();
    this.isLowered ||= this.isInRow && this.isAtStart;
  }

  /** Ends the line, even if it is empty. */
  breakLine() {
    this.keepLine();
    const { style } = this.paragraphs.at(-1)!;
    if ("depth" in style) this.breakParagraph(indented(style.depth + 1));
    else this.breakParagraph(style.kind === "picture" ? PLAIN : style);
  }

  beginItem(label: Label) {
    if (this.isInRow) return this.writeCollapsed(` ${label.text ?? bulletAt(label.depth)} `, {});
    this.endItem();
    this.label = label;
    this.due ??= PLAIN;
  }

  /** Keeps the number of an item that turned out to have no text. */
  endItem() {
    if (this.label?.text) this.beginParagraph();
    this.label = undefined;
  }

  /**
   * Begins the paragraph that is due, if one is, whether or not any text comes. Others may cite an
   * item by its number, so a label that no list here could have, such as Article IV, is kept as text.
   */
  beginParagraph() {
    const { due, label } = this;
    if (!due) return;
    const item = label && (due.kind === "plain" || due.kind === "quote") && this.itemFor(label);
    const style = item || (label && due.kind === "plain" ? indented(label.depth) : due);
    this.paragraphs.push({ style, runs: [], column: 0 });
    this.counter.count(style);
    if (label?.text && label.depth <= this.fixedLevel)
      this.fixedLevel = item ? Infinity : label.depth;
    this.offset = 0;
    [this.due, this.label, this.space, this.isAtStart] = [undefined, undefined, undefined, true];
    this.latestText += this.latestText.endsWith(" ") ? "" : " ";
    this.changes++;
    if (!label || item) return;
    if (/[\p{L}\p{N}]/u.test(label.text ?? "")) this.firstFixed ??= this.place;
    this.write(`${label.text ?? bulletAt(label.depth)} `, {});
  }

  /** Ends the page, after which the text goes on in the style `next`. */
  breakPage(next: Style) {
    const last = this.paragraphs.at(-1);
    if (this.isConfined) return this.breakParagraph(next);
    if (!this.due && last!.style === PLAIN) last!.style = { kind: "break" };
    else this.paragraphs.push({ style: { kind: "break" }, runs: [], column: 0 });
    this.due = next;
    this.changes++;
  }

  /** Has the next text begin a page, if it would not anyway. */
  beginPage(next: Style) {
    if (
      this.paragraphs.some(({ style }) => style.kind !== "header") &&
      this.paragraphs.at(-1)!.style.kind !== "break"
    )
      this.breakPage(next);
  }

  /** Keeps a table apart from one just before it, whose headings are not its own. */
  beginTable() {
    this.endItem();
    if (this.paragraphs.at(-1)?.style.kind === "row") this.addEmpty(PLAIN);
  }

  beginRow() {
    this.addEmpty({ kind: "row" });
    this.isInRow = true;
    this.tallCells.clear();
  }

  /** Goes to a cell of the row, leaving any before it empty. */
  beginCell(column: number) {
    const row = this.paragraphs.at(-1)!;
    if (column >= MOST_CELLS && row.column < MOST_CELLS) this.omit("the grid of a very wide table");
    if (column > row.column) this.append("\t".repeat(column - row.column), {});
    [row.column, this.space] = [Math.max(column, row.column), undefined];
    [this.isAtStart, this.hasLineEnded, this.isLowered] = [true, false, false];
  }

  endRow() {
    [this.isInRow, this.hasLineEnded, this.due] = [false, false, PLAIN];
  }

  /** A picture is a paragraph of its own, after which the text goes on in the style `next`. */
  placePicture(exhibit: string | undefined, next: Style) {
    if (!exhibit || this.isConfined) {
      this.space ??= {};
      return this.omit("a picture");
    }
    this.endItem();
    this.addEmpty({ kind: "picture", exhibit });
    this.due = next;
  }

  /** Adds text in which each stretch of white space is one space, and none is at either end of a line. */
  writeCollapsed(text: string, values: Values) {
    const collapsed = text.replace(/[ \t\n\r\f]+/g, " ");
    if (collapsed.startsWith(" ")) this.space ??= values;
    this.write(collapsed.replace(/^ | $/g, ""), values);
    if (collapsed.endsWith(" ")) this.space ??= values;
  }

  /** Adds text exactly, apart from a tab in a cell. It must have no line feed. */
  write(text: string, values: Values) {
    if (!text) return;
    if (this.isInRow && text.includes("\t")) return this.writeTabbed(text, values);
    this.beginParagraph();
    if (this.hasLineEnded && (!this.isAtStart || this.isLowered) && text.trim())
      this.joinLines(text);
    if (this.isAtStart || !this.undirected.length) this.undirected.push([]);
    const followsDigit = !this.space && /\d$/.test(this.latestText);
    if (followsDigit && this.isParted && /^\d/.test(text))
      [this.space, this.hasPartedFigures] = [{}, true];
    else if (followsDigit && this.mayBeParted && /^[-+−–(]?\d/.test(text))
      this.omit("a style that may have raised the next digits, or set them apart");
    if (this.space && !this.isAtStart) this.append(" ", this.space);
    this.space = undefined;
    this.isAtStart = this.isParted = this.mayBeParted = false;
    this.hasLineEnded &&= !text.trim();
    this.append(text, values);
    this.undirected.at(-1)!.push(this.paragraphs.at(-1)!.runs.at(-1)!);
  }

  finish(): Imported {
    this.endItem();
    if (this.firstFixed !== undefined) this.omit(FIXED_LABELS, this.firstFixed);
    fillRows(this.paragraphs);
    relaxNumbers(this.paragraphs);
    return { ...assemble(this.paragraphs), losses: this.losses };
  }

  private itemFor({ depth: wanted, text, number, isApart, own }: Label): Style | undefined {
    const depth = Math.min(DEEPEST, wanted);
    if (own) return own.kind === "number" ? { ...own, start: Number(own.start) || 1 } : own;
    if (text === undefined) return { kind: "bullet", depth };
    if (isApart) return;
    const dotted = {
      kind: "number",
      depth,
      start: Number(/\.(\d{1,9})$/.exec(text)?.[1]),
      isDotted: true,
    } as const;
    const clause = this.counter.clauseFor(dotted);
    const hasOuter = clause.outer?.depth === depth - 1 && this.fixedLevel >= depth;
    if (dotted.start && hasOuter && labelOf(clause) === text) return { ...dotted };
    const start = number ?? numberLabelled(rankOf(clause), text);
    if (start === undefined || itemLabel(rankOf(clause), start) !== text) return;
    return { kind: "number", depth, start };
  }

  /** Reports that some text has lost its own line of a cell, if a reader could be misled by that. */
  private joinLines(text: string) {
    this.tallCells.add(this.paragraphs.at(-1)!.column);
    if (!this.isAtStart && /\d\P{L}*$/u.test(this.place) && /^\P{L}*\d/u.test(text))
      this.omit("a line's end between two figures");
    else if (this.tallCells.size > 1) this.omit(LEVEL_LINES);
  }

  /** A tab would end the cell, so it becomes a space, as the end of a line does. */
  private writeTabbed(text: string, values: Values) {
    for (const [index, part] of text.split("\t").entries()) {
      if (index) this.write(" ", values);
      this.hasLineEnded ||= index > 0;
      this.write(part, values);
    }
  }

  private addEmpty(style: Style) {
    this.due = style;
    this.beginParagraph();
  }

  private append(text: string, values: Values) {
    this.paragraphs.at(-1)!.runs.push({ text, values });
    this.offset += text.length;
    this.latestText = (this.latestText + text).slice(-PLACE_CHARS);
    this.changes++;
  }
}

/** Gives every row of a table as many cells as the longest has. */
function fillRows(paragraphs: Paragraph[]) {
  for (let start = 0, end = 0; start < paragraphs.length; start = ++end) {
    while (paragraphs[end]?.style.kind === "row") end++;
    const rows = paragraphs.slice(start, end);
    const last = rows.reduce((most, { column }) => Math.max(most, column), 0);
    for (const { runs, column } of last < MOST_CELLS ? rows : [])
      runs.push({ text: "\t".repeat(last - column), values: {} });
  }
}

/** Leaves each item's number to counting, wherever that gives it the one that it has. */
function relaxNumbers(paragraphs: Paragraph[]) {
  const counter = new Counter();
  for (const { style } of paragraphs) {
    if (style.kind === "number") style.start = counter.startFor(style.depth, Number(style.start));
    counter.count(style);
  }
}

function assemble(paragraphs: Paragraph[]): RichText {
  const [parts, spans] = [[] as string[], [] as Span[]];
  const lastSpans: Partial<Record<Attribute, Span>> = {};
  let slot = 0;
  for (const { style, runs } of paragraphs) {
    if (slot) parts.push("\n");
    const value = spellStyle(style);
    if (value) spans.push({ attribute: "paragraph", from: slot, to: slot + 1, value });
    slot++;
    for (const { text, values } of runs) {
      const [from, to] = [slot, (slot += text.length)];
      parts.push(text);
      for (const [attribute, value] of Object.entries(values) as [Attribute, string][]) {
        const last = lastSpans[attribute];
        if (last?.to === from && last.value === value) last.to = to;
        else if (value) spans.push((lastSpans[attribute] = { attribute, from, to, value }));
      }
    }
  }
  return { text: parts.join("").toWellFormed(), spans };
}
