// A Word file's references to clauses. One can stay live only if its bookmark is in a clause that counts on here,
// which is known once the whole file has been read. So a file that has any is read again.

import type { RichText, Span } from "../format/formatting";
import { numberingOf } from "../format/numbering";
import {
  anchoredLines,
  anchorFor,
  citation,
  namesByLine,
  type Reference,
  referenceAt,
} from "../format/references";
import { formattingIn } from "../review/differences";
import { withoutMarks } from "../text/direction";
import { textOf } from "../text/units";
import { type Loss, PLACE_CHARS } from "./losses";

/** What one reading of a file has met. */
export class References {
  /** The index of the paragraph that each bookmark is in. */
  readonly bookmarks = new Map<string, number>();
  /** The bookmarks whose numbers some field gives. */
  readonly wanted = new Set<string>();
  /** Those that were kept live, each with what it read in Word. */
  readonly kept: (Reference & { shown: string; after: string })[] = [];

  /** `anchors` has the anchor for each bookmark that references are to lead to. */
  constructor(readonly anchors = new Map<string, string>()) {}

  /** What anchors the clauses of the text that was read. */
  spansIn(text: string): Span[] {
    const lines = textOf(text);
    return [...this.anchors].flatMap(([name, value]): Span[] => {
      const number = (this.bookmarks.get(name) ?? Infinity) + 1;
      const line = number <= lines.lines ? lines.line(number) : undefined;
      return line?.length
        ? [{ attribute: "anchor", from: line.from + 1, to: line.to + 1, value }]
        : [];
    });
  }
}

type Reading = RichText & { references: References };

/** The anchor for each wanted bookmark that is in a clause. One that an export gave the clause is kept. */
export function anchorsIn(readings: Reading[]): Map<string, string> {
  const [anchors, taken] = [new Map<string, string>(), new Set<string>()];
  const wanted = new Set(readings.flatMap(({ references }) => [...references.wanted]));
  for (const it of wanted.size ? readings : []) {
    const [text, { bookmarks }] = [textOf(it.text), it.references];
    const { clauses } = numberingOf(text, formattingIn(it));
    for (const [index, names] of namesByLine(bookmarks)) {
      const own = names.filter((name) => wanted.has(name));
      if (!own.length || !clauses.has(index + 1) || !text.line(index + 1).length) continue;
      const known = names.flatMap(
        (name) => anchors.get(name) ?? /^_Ref(\d{12})$/.exec(name)?.[1] ?? [],
      );
      const anchor = known[0] ?? anchorFor(own[0], taken);
      taken.add(anchor);
      for (const name of own) anchors.set(name, anchor);
    }
  }
  return anchors;
}

/** A reference that was kept live, where one reading has it. */
export interface Shown {
  at: number;
  anchor: string;
  /** What it reads in Word. */
  shown: string;
  /** What it would read here, by each reading of the file. */
  numbers: string[];
  after: string;
}

/** The references of each reading. */
export function referencesIn(readings: Reading[]): Shown[][] {
  const finders = (readings.some((it) => it.references.kept.length) ? readings : []).map((it) => {
    const [text, formatting] = [textOf(it.text), formattingIn(it)];
    const [{ clauses }, lines] = [numberingOf(text, formatting), anchoredLines(text, formatting)];
    return ({ anchor, isShort }: Reference) => citation(clauses.get(lines.get(anchor)!), isShort);
  });
  return readings.map(({ spans, references }) => {
    const signs = spans
      .filter(({ attribute, value }) => attribute === "link" && referenceAt(value))
      .flatMap(({ from, to }) => Array.from({ length: to - from }, (_, nth) => from - 1 + nth));
    return references.kept.map((it, nth) => ({
      ...it,
      at: signs[nth],
      shown: withoutMarks(it.shown)
        .trim()
        .replace(/\.(?=\(|$)/g, ""),
      numbers: finders.map((find) => find(it)),
    }));
  });
}

/** Whether what Word shows of a reference is this number. */
export function reads({ shown }: Shown, number: string): boolean {
  return number === shown || (shown.startsWith("(") && number.endsWith(shown));
}

/** Word shows a reference as it was last worked out, which may be another number than it has in any reading. */
export function staleReferences(all: Shown[]): Loss[] {
  return all
    .filter((it) => !it.numbers.some((number) => reads(it, number)))
    .map(({ shown, numbers, after }) => ({
      what: `“${shown.slice(0, PLACE_CHARS).toWellFormed()}” in a reference that was out of date, and reads “${numbers[0]}” here`,
      after,
    }));
}
