// The label that a browser shows before each item of a list.

import { itemLabel, letters, roman } from "../format/numbering";
import type { Builder, Label } from "./builder";
import { type Attributes, count, declared } from "./dialects";

/** The names that CSS has for the values of the attribute `type`. */
const TYPES: Record<string, string> = {
  1: "decimal",
  a: "lower-alpha",
  A: "upper-alpha",
  i: "lower-roman",
  I: "upper-roman",
};
/** The classes of the lists that this editor copies, which count on from (z) as it does. */
const OWN_CLASS = /^(letters|roman)$/;
/** The words of a `list-style` that do not name its marker. */
const PLACING = /\b(inside|outside|inherit|initial|unset)\b|url\([^)]*\)/g;

export class List {
  readonly depth: number;
  /** As CSS names it. A numbered list that does not say has none. */
  private readonly marker?: string;
  private readonly isOwn: boolean;
  private next: number;
  private hasItems = false;

  constructor(tag: string, attributes: Attributes, outer: List | undefined, builder: Builder) {
    this.depth = outer ? outer.depth + 1 : 0;
    this.marker = markerOf(attributes) ?? (tag === "ul" ? "disc" : undefined);
    this.isOwn =
      OWN_CLASS.test(attributes.class ?? "") && attributes.type === "1ai"[this.depth % 3];
    this.next = count(attributes.start) ?? 1;
    if (/^\s*-/.test(attributes.start ?? ""))
      builder.omit("the numbers of a list that starts below 0");
    if ("reversed" in attributes) builder.omit("the backward numbering of a list");
    if (!this.marker && this.depth % 3)
      builder.omit("the digits of an inner list, which is numbered (a) or (i) here");
  }

  /** Whether the next item is the first, and has a number only by counting from the list's start. */
  beginsByCounting({ value }: Attributes): boolean {
    return !this.hasItems && count(value) === undefined;
  }

  /** The label of the next item, if it has one. */
  label(attributes: Attributes, builder: Builder): Label | undefined {
    const [{ depth }, marker] = [this, markerOf(attributes) ?? this.marker];
    const number = count(attributes.value) ?? this.next;
    [this.next, this.hasItems] = [number + 1, true];
    if (marker === "none") return;
    if (/^(disc|circle|square)$/.test(marker ?? "")) return { depth };
    const own = itemLabel(depth, number);
    const display = declared("display", attributes.style ?? "") ?? "list-item";
    // A browser draws no number for such an item, though a rule that was not copied may have drawn any.
    if (!display.includes("list-item") && !attributes["data-leveltext"])
      builder.omit("a style that may have hidden or altered an item's number");
    if (this.isOwn) return { depth, text: own };
    const numeral = marker && spell(number, marker);
    if (marker && !numeral) builder.omit(`the “${marker}” numerals of a list`);
    // Word on the web draws each label from a pattern, in which `%2` is the count at the second level.
    const parts = attributes["data-leveltext"]?.split(/%\d/) ?? [];
    if (parts.length > 2) builder.omit("the outer numbers of a clause, as the 4 of 4.2");
    if (parts.length === 2 && numeral) return { depth, text: parts.join(numeral), number };
    return { depth, text: !numeral || own === `(${numeral})` ? own : `${numeral}.` };
  }
}

function markerOf(attributes: Attributes): string | undefined {
  const css = attributes.style ?? "";
  const named = declared("list-style-type", css)?.trim();
  const words = declared("list-style", css)?.replace(PLACING, "").match(/\S+/g);
  // Beside a marker, "none" says only that there is no picture.
  const shorthand = words?.find((it) => it !== "none") ?? words?.[0];
  const type = attributes.type ?? "";
  return named ?? shorthand ?? (Object.hasOwn(TYPES, type) ? TYPES[type] : undefined);
}

function spell(number: number, marker: string): string | undefined {
  if (marker === "decimal") return String(number);
  if (marker === "decimal-leading-zero") return String(number).padStart(2, "0");
  const [, size, alphabet] = /^(lower|upper)-(alpha|latin|roman)$/.exec(marker) ?? [];
  if (!size) return;
  const numeral = alphabet === "roman" ? roman(number) : browserLetters(number);
  return size === "upper" ? numeral.toUpperCase() : numeral;
}

/** After z a browser counts aa, ab and ac, where Word counts aa, bb and cc. */
function browserLetters(number: number): string {
  const rest = Math.floor((number - 1) / 26);
  return rest > 0 ? browserLetters(rest) + letters(number - 26 * rest) : letters(number);
}
