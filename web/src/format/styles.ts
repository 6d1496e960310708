// What the values of attributes mean. Anyone can sign any value, and an unknown one means nothing.

import type { Formatting } from "./formatting";

export type Style =
  /** With an indent of `n`, it is set in as far as the words of an item at depth `n - 1`. */
  | { kind: "plain"; indent?: number }
  | { kind: "quote" | "row" }
  /** A page ends after a break. A header is at the top of every page, if it is the document's first line. */
  | { kind: "break" | "header" }
  | { kind: "heading"; level: number }
  | { kind: "bullet"; depth: number }
  /** An item follows the one above it, unless it says where to start or to carry on after a gap. A dotted one reads 4.2. */
  | { kind: "number"; depth: number; start?: number | "+"; isDotted?: boolean }
  | { kind: "note"; label: string }
  /** The paragraph's text is the caption. Without a width, in pixels of CSS, the picture has its own. */
  | { kind: "picture"; exhibit: string; width?: number };

export type Item = Extract<Style, { depth: number }>;

export const PLAIN: Style = { kind: "plain" };
export const DEEPEST = 8;
/** The character that a reference to a footnote is set on. */
export const NOTE_SIGN = "†";
/** A row with more cells than this is shown as a plain paragraph. It is also Word's limit. */
export const MOST_CELLS = 63;
export const WIDEST_PICTURE = 9999;
/** The format's limit on a value, which an address in ASCII has as many bytes as characters. */
const LONGEST_VALUE = 2048;

export function parseStyle(value: string): Style {
  if (value === "quote" || value === "row" || value === "break" || value === "header")
    return { kind: value };
  const [, kind, number, dot, start] =
    /^(heading|bullet|number|indent) (\d)((?<=^number [1-9])\.)?(?: (\+|\d{1,9}))?$/.exec(value) ??
    [];
  const depth = Number(number);
  if (kind === "heading" && depth >= 1 && depth <= 6) return { kind, level: depth };
  if (kind === "indent") return indented(depth);
  if (kind === "bullet" && depth <= DEEPEST) return { kind, depth };
  if (kind === "number" && depth <= DEEPEST)
    return {
      kind,
      depth,
      start: start === "+" ? start : start ? Number(start) : undefined,
      ...(dot && { isDotted: true }),
    };
  const [, exhibit, width] = /^picture ([0-9a-f]{1,128})(?: ([1-9]\d{0,3}))?$/.exec(value) ?? [];
  if (exhibit) return { kind: "picture", exhibit, ...(width && { width: Number(width) }) };
  return value.startsWith("note ") ? { kind: "note", label: value.slice(5) } : PLAIN;
}

/** The style of the line that starts at a position. */
export function styleAt(formatting: Formatting, start: number): Style {
  const value = formatting.at("paragraph", start);
  return start && value === "header" ? PLAIN : parseStyle(value);
}

export function spellStyle(style: Style): string {
  switch (style.kind) {
    case "plain":
      return style.indent ? `indent ${style.indent}` : "";
    case "heading":
      return `heading ${style.level}`;
    case "bullet":
      return `bullet ${style.depth}`;
    case "number":
      return `number ${style.depth}${style.isDotted ? "." : ""} ${style.start ?? ""}`.trimEnd();
    case "note":
      return `note ${style.label}`;
    case "picture":
      return `picture ${style.exhibit} ${style.width ?? ""}`.trimEnd();
    default:
      return style.kind;
  }
}

export function isItem(style: Style): style is Item {
  return "depth" in style;
}

export function indented(indent: number): Style {
  return indent > 0 ? { kind: "plain", indent: Math.min(DEEPEST + 1, indent) } : PLAIN;
}

/** How many levels a paragraph that is not an item is set in. */
export function indentOf(style: Style): number {
  return (style.kind === "plain" && style.indent) || 0;
}

export function isInList(style: Style): boolean {
  return isItem(style) || indentOf(style) > 0;
}

/** The style of a paragraph that is begun in one with this style. */
export function nextStyle(style: Style): Style {
  if (/heading|picture|break|header/.test(style.kind)) return PLAIN;
  return style.kind === "number" ? { ...style, start: undefined } : style;
}

/** The address in full, if it is one that is safe to follow. */
export function safeAddress(address: string): string | undefined {
  const url = URL.canParse(address) ? new URL(address) : undefined;
  const isSafe = url && ["http:", "https:", "mailto:"].includes(url.protocol);
  return isSafe && url.href.length <= LONGEST_VALUE ? url.href : undefined;
}

const EXHIBIT = /^exhibit:([0-9a-f]{1,128})(?:#page=([1-9]\d{0,6}))?$/;

/** The id of the exhibit that a link leads to, if it leads to one. */
export function exhibitAt(address: string): string | undefined {
  return EXHIBIT.exec(address)?.[1];
}

/** The page of that exhibit, if the link names one. */
export function pageAt(address: string): number | undefined {
  return Number(EXHIBIT.exec(address)?.[2]) || undefined;
}

/** Where such a link leads, for a reader who is not told the exhibit's name. */
export function describeExhibit(address: string): string {
  return pageAt(address) ? `page ${pageAt(address)} of an exhibit` : "an exhibit";
}

/** A label for a footnote, which no colleague will also choose. */
export function newNoteLabel(): string {
  return crypto.randomUUID().slice(0, 8);
}

/** The element that shows each emphasis. */
export const TAGS = { bold: "strong", italic: "em", underline: "u", strike: "s", code: "code" };
