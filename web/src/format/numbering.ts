// The numbers of list items and footnotes. They are stored nowhere, and follow from the order.

import type { Text } from "@codemirror/state";
import type { Formatting } from "./formatting";
import { indentOf, isItem, NOTE_SIGN, PLAIN, parseStyle, type Style } from "./styles";

export type Numbered = Extract<Style, { kind: "number" }>;
type Start = NonNullable<Numbered["start"]>;

const BULLETS = ["•", "◦", "▪"];
const ROMAN = Object.entries({ c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1 });
/** Beyond this, letters and Roman numerals give way to digits. */
const MOST_SPELT = 390;

/** A numbered item, as far as its label goes. */
export interface Clause {
  depth: number;
  number: number;
  isDotted?: boolean;
  /** The nearest that it is under. */
  outer?: Clause;
}

export interface Numbering {
  /** Each numbered item, by the number of its line. */
  clauses: Map<number, Clause>;
  /** The number of each numbered item, by the number of its line. */
  items: Map<number, number>;
  /** The number of each footnote that is referred to, by its label. */
  notes: Map<string, number>;
}

/** Counts the items of a document, given its paragraphs in order. */
export class Counter {
  private counts: (number | undefined)[] = [];
  private readonly latest: Clause[] = [];
  /** The least indent of the paragraphs, other than items, since the last numbered one. */
  gap = Infinity;
  /** The least depth of the items since the last numbered one, and of that. */
  shallowest = 0;

  /** Takes in the next paragraph, and gives its number if it has one. */
  count(style: Style): number | undefined {
    if (style.kind === "break") return;
    if (!isItem(style)) return void (this.gap = Math.min(this.gap, indentOf(style)));
    const clause = style.kind === "number" ? this.clauseFor(style) : undefined;
    const number = clause?.number;
    this.counts.length = style.depth + 1;
    this.shallowest = Math.min(style.depth, style.kind === "number" ? Infinity : this.shallowest);
    if (style.kind !== "number") return;
    this.latest[style.depth] = clause!;
    if (style.start === undefined) this.counts = this.counts.slice(0, this.gap);
    [this.counts[style.depth], this.gap] = [number, Infinity];
    return number;
  }

  /** What an item would be if it came next. */
  clauseFor({ depth, start, isDotted }: Numbered): Clause {
    const reach = start === undefined ? Math.min(depth, this.gap) : depth;
    const level = this.counts.findLastIndex((it, nth) => nth < reach && it !== undefined);
    return { depth, number: this.peek(depth, start), isDotted, outer: this.latest[level] };
  }

  /** The number that an item would have if it came next. */
  peek(depth: number, start?: Start): number {
    if (typeof start === "number") return start;
    return start || depth < this.gap ? (this.counts[depth] ?? 0) + 1 : 1;
  }

  /** Whether an item that came next would count on from an earlier one. */
  follows(depth: number, start?: "+"): boolean {
    return (!!start || depth < this.gap) && this.counts[depth] !== undefined;
  }

  /** The least that the next item must say to have a number, so that it moves with those above it. */
  startFor(depth: number, number: number): Start | undefined {
    const hasOuter = this.counts.slice(0, depth).some((it) => it !== undefined);
    // An item that says nothing after a gap would end the lists around it too.
    if (number === 1 && !hasOuter && this.peek(depth) === 1) return;
    if (number !== this.peek(depth, "+")) return number;
    return this.gap < Infinity ? "+" : undefined;
  }
}

/** Each numbered item with the counter as it stands just before it. */
export function* countedItems(
  text: Text,
  formatting: Formatting,
): Generator<[line: number, style: Numbered, counter: Counter]> {
  const counter = new Counter();
  let last = 0;
  for (const [line, style] of styledLines(text, formatting)) {
    if (line > last + 1) counter.count(PLAIN);
    if (style.kind === "number") yield [line, style, counter];
    counter.count(style);
    last = line;
  }
}

export function numberingOf(text: Text, formatting: Formatting): Numbering {
  const [items, clauses] = [new Map<number, number>(), new Map<number, Clause>()];
  for (const [line, style, counter] of countedItems(text, formatting)) {
    const clause = counter.clauseFor(style);
    items.set(line, clause.number);
    clauses.set(line, clause);
  }

  const notes = new Map<string, number>();
  for (const { from, to, value } of formatting.runs.note.between(1, text.length + 1))
    if (value && !notes.has(value) && text.sliceString(from - 1, to - 1).includes(NOTE_SIGN))
      notes.set(value, notes.size + 1);
  return { items, clauses, notes };
}

/** The number and the style of each line that has one. */
export function styledLines(text: Text, formatting: Formatting): [line: number, style: Style][] {
  const stretches = formatting.runs.paragraph.between(0, text.length + 1);
  const [styled, known] = [[] as [number, Style][], new Map<string, Style>()];
  let [line, start, index] = [1, 0, 0];
  for (
    const lines = text.iterLines();
    !lines.next().done;
    start += lines.value.length + 1, line++
  ) {
    while (stretches[index].to <= start) index++;
    const { value } = stretches[index];
    if (!value) continue;
    if (!known.has(value)) known.set(value, parseStyle(value));
    styled.push([line, known.get(value)!]);
  }
  return styled;
}

export function bulletAt(depth: number): string {
  return BULLETS[depth % BULLETS.length];
}

/** How far an item is beneath the top of its list, or beneath the last dotted clause. That decides its numerals. */
export function rankOf({ depth, outer }: Clause): number {
  while (outer && !outer.isDotted) outer = outer.outer;
  return depth - (outer?.depth ?? 0);
}

/** Its number at each level. As in Word, one that is skipped counts as 1. */
export function pathOf(clause: Clause): number[] {
  const path = Array<number>(clause.depth + 1).fill(1);
  for (let it: Clause | undefined = clause; it; it = it.outer) path[it.depth] = it.number;
  return path;
}

export function labelOf(clause: Clause): string {
  return clause.isDotted ? pathOf(clause).join(".") : itemLabel(rankOf(clause), clause.number);
}

/** As lawyers number them: 1., then (a), then (i). */
export function itemLabel(depth: number, number: number): string {
  if (depth % 3 === 0) return `${number}.`;
  return `(${depth % 3 === 1 ? letters(number) : roman(number)})`;
}

/** The number for which an item at this depth has this label, if there is any. */
export function numberLabelled(depth: number, label: string): number | undefined {
  const candidates = Array.from({ length: MOST_SPELT }, (_, index) => index + 1);
  return [Number(/\d{1,9}/.exec(label)?.[0] ?? 0), ...candidates].find(
    (number) => itemLabel(depth, number) === label,
  );
}

/** After z come aa and bb, as in Word. */
export function letters(number: number): string {
  if (!isSpelt(number)) return String(number);
  return String.fromCharCode(97 + ((number - 1) % 26)).repeat(Math.ceil(number / 26));
}

export function roman(number: number): string {
  if (!isSpelt(number)) return String(number);
  const [numeral, worth] = ROMAN.find(([, worth]) => worth <= number)!;
  return number > worth ? numeral + roman(number - worth) : numeral;
}

export function isSpelt(number: number): boolean {
  return number >= 1 && number <= MOST_SPELT;
}
