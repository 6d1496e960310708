// References to clauses. A clause's words have an anchor, and a reference is a sign with a link to that, so its
// number is stored nowhere, and is right whatever anyone has moved.

import type { Text } from "@codemirror/state";
import type { Formatting } from "./formatting";
import { type Clause, labelOf } from "./numbering";

/** The character that a reference is set on. */
export const REFERENCE_SIGN = "§";
/** How a reference reads if its clause has gone, or has no number. */
export const BROKEN = "§?";
/** Word's own anchors have fewer, so the two are never mixed up. */
const ANCHOR_DIGITS = 12;

export interface Reference {
  anchor: string;
  /** Whether it reads (a), and not 4.2(a). */
  isShort: boolean;
}

export function isAnchor(value: string): boolean {
  return /^\d{1,12}$/.test(value);
}

/** The reference that a link is, if it is one. */
export function referenceAt(link: string): Reference | undefined {
  const [, anchor, short] = /^#(\d{1,12})( short)?$/.exec(link) ?? [];
  return anchor ? { anchor, isShort: !!short } : undefined;
}

export function spellReference({ anchor, isShort }: Reference): string {
  return `#${anchor}${isShort ? " short" : ""}`;
}

/** An anchor that is none of those `taken`. Two who first refer to a clause apart give it the same one. */
export function anchorFor(words: string, taken: { has(anchor: string): boolean }): string {
  let hash = 0;
  for (const char of words) hash = (hash * 8191 + char.codePointAt(0)!) % 10 ** (ANCHOR_DIGITS - 1);
  let anchor = 10 ** (ANCHOR_DIGITS - 1) + hash;
  while (taken.has(String(anchor))) anchor++;
  return String(anchor);
}

/** The line of each anchor. It is the first with any of its words, since a clause that is split keeps its number there. */
export function anchoredLines(text: Text, formatting: Formatting): Map<string, number> {
  const lines = new Map<string, number>();
  for (const { from, to, value } of formatting.runs.anchor.between(1, text.length + 1)) {
    if (!isAnchor(value) || lines.has(value)) continue;
    let line = text.lineAt(from - 1);
    while (Math.max(from - 1, line.from) === line.to && line.to + 2 < to)
      line = text.line(line.number + 1);
    if (Math.max(from - 1, line.from) < line.to) lines.set(value, line.number);
  }
  return lines;
}

/** How a reference to a clause reads, such as 4.2(a). */
export function citation(clause: Clause | undefined, isShort = false): string {
  if (!clause) return BROKEN;
  const outer = isShort || clause.isDotted || !clause.outer ? "" : citation(clause.outer);
  return outer + labelOf(clause).replace(/\.$/, "");
}

/** The anchors on each line, given the line of each. */
export function namesByLine(lines: Map<string, number>): Map<number, string[]> {
  const all = new Map<number, string[]>();
  for (const [name, line] of lines) all.get(line)?.push(name) ?? all.set(line, [name]);
  return all;
}
