// A document as paragraphs of styled runs, with every character: what each kind of export starts from.

import type { Text } from "@codemirror/state";
import { EMPHASES, type Emphasis, type Formatting, type Span } from "../format/formatting";
import { type Clause, numberingOf } from "../format/numbering";
import {
  anchoredLines,
  citation,
  namesByLine,
  type Reference,
  REFERENCE_SIGN,
  referenceAt,
} from "../format/references";
import {
  exhibitAt,
  isItem,
  MOST_CELLS,
  NOTE_SIGN,
  PLAIN,
  safeAddress,
  type Style,
  styleAt,
} from "../format/styles";
import type { Claim } from "../peer/types";
import { type Direction, isDirection, withoutMarks } from "../text/direction";
import { withSigns } from "../text/unseen";

export interface Run {
  text: string;
  emphases: Emphasis[];
  /** An address that is safe to follow, or that of an exhibit. */
  link?: string;
  /** The footnote that it refers to, if it is the sign of one. */
  note?: Note;
  /** The clause that it refers to, if it is the sign of that, and how it reads. */
  reference?: Reference & { reading: string };
  /** The direction that it gives its line or its cell. */
  direction?: Direction;
  /** A run with no text may mark where the words of a comment, given by its number, start or end. */
  comment?: { number: number; isEnd: boolean };
  revision?: Revision;
}

/** A tracked change. */
export interface Revision {
  kind: "ins" | "del" | "format";
  by: Claim;
  /** The emphases that words had before their formatting was changed. */
  former?: Emphasis[];
}

export interface Note {
  label: string;
  number: number;
}

export interface Paragraph {
  style: Style;
  /** The number of an item, or of the footnote that it is the text of, if that is referred to. */
  number?: number;
  clause?: Clause;
  /** Those by which references lead to it. */
  anchors?: string[];
  runs: Run[];
  /** The tracked change that adds or deletes the newline before it. */
  head?: Revision;
  /** The style that it had before a tracked change. */
  former?: { style: Style; by: Claim };
  /** Whether it began a list before the tracked changes. */
  wasFirst?: boolean;
}

/** The paragraphs of a range. One that is only partly in it is plain, if it is the only one. */
export function paragraphsOf(
  text: Text,
  formatting: Formatting,
  from = 0,
  to = text.length,
): Paragraph[] {
  const { items, clauses, notes } = numberingOf(text, formatting);
  const anchored = anchoredLines(text, formatting);
  const anchors = namesByLine(anchored);
  const read = (it: Reference) => citation(clauses.get(anchored.get(it.anchor)!), it.isShort);
  const [first, last] = [text.lineAt(from), text.lineAt(to)];
  const isFragment = first.number === last.number && to - from < first.length;
  const paragraphs: Paragraph[] = [];
  for (let index = first.number; index <= last.number; index++) {
    const line = text.line(index);
    let style = isFragment ? PLAIN : styleAt(formatting, line.from);
    if (style.kind === "row" && line.text.split("\t").length > MOST_CELLS) style = PLAIN;
    // A carriage return before a line feed is part of the line's ending.
    const end = Math.min(to, line.to - Number(line.text.endsWith("\r")));
    const runs = runsOf(text, formatting, Math.max(from, line.from), end, notes, read);
    if (isFragment) for (const run of runs) delete run.direction;
    // The cells before the range stand empty, or those in it would move to other columns.
    const passed =
      style.kind === "row"
        ? line.text.slice(0, Math.max(0, from - line.from)).replace(/[^\t]/g, "")
        : "";
    if (passed) runs.unshift({ text: passed, emphases: [] });
    const number = style.kind === "note" ? notes.get(style.label) : items.get(index);
    const clause = isFragment ? undefined : clauses.get(index);
    paragraphs.push({ style, number, clause, anchors: anchors.get(index), runs });
  }
  return paragraphs;
}

function runsOf(
  text: Text,
  formatting: Formatting,
  from: number,
  to: number,
  notes: Map<string, number>,
  read: (reference: Reference) => string,
): Run[] {
  const spans = formatting.spans(from + 1, to + 1, [...EMPHASES, "link", "note", "direction"]);
  const starting = new Map<number, Span[]>();
  for (const span of spans)
    starting.set(span.from - 1, [...(starting.get(span.from - 1) ?? []), span]);
  const starts = [...starting.keys()].sort((one, other) => one - other);
  const [values, whole] = [{} as Record<string, string>, text.sliceString(from, to)];
  return starts.flatMap((start, index) => {
    for (const { attribute, value } of starting.get(start)!) values[attribute] = value;
    const own = whole.slice(start - from, (starts[index + 1] ?? to) - from);
    const styled = {
      emphases: EMPHASES.filter((it) => values[it]),
      ...(isDirection(values.direction) && { direction: values.direction }),
      link: !values.link
        ? undefined
        : exhibitAt(values.link)
          ? values.link
          : safeAddress(values.link),
    };
    const referred = referenceAt(values.link ?? "");
    if (referred && own.includes(REFERENCE_SIGN)) {
      const reference = { ...referred, reading: read(referred) };
      const parts = own.split(new RegExp(`(${REFERENCE_SIGN})`)).filter((part) => part);
      return parts.map((text): Run => ({
        ...styled,
        text,
        ...(text === REFERENCE_SIGN && { reference }),
      }));
    }
    if (!values.note) return [{ ...styled, text: own }];
    const note = { label: values.note, number: notes.get(values.note)! };
    const parts = own.split(new RegExp(`(${NOTE_SIGN})`)).filter((part) => part);
    return parts.map((text) => ({ ...styled, text, note: text === NOTE_SIGN ? note : undefined }));
  });
}

/** The direction that is set for a line or a cell, if one is. */
export function directionOf(runs: Run[]): Direction | undefined {
  return runs.find(({ direction }) => direction)?.direction;
}

/** The runs of each cell of a row. */
export function cellsOf({ runs }: Paragraph): Run[][] {
  const cells: Run[][] = [[]];
  for (const run of runs)
    for (const [index, text] of run.text.split("\t").entries()) {
      if (index) cells.push([]);
      if (text || run.comment) cells.at(-1)!.push({ ...run, text });
    }
  return cells;
}

/** Cuts paragraphs into blocks: each table and each list is one, and any other paragraph is its own. */
export function blocksOf(
  paragraphs: Paragraph[],
  isListed: (style: Style) => boolean = isItem,
): Paragraph[][] {
  const family = ({ style }: Paragraph) =>
    isListed(style) ? "list" : style.kind === "row" && "table";
  const blocks: Paragraph[][] = [];
  for (const paragraph of paragraphs) {
    const last = blocks.at(-1);
    if (last && family(paragraph) && family(paragraph) === family(last[0])) last.push(paragraph);
    else blocks.push([paragraph]);
  }
  return blocks;
}

/** Parts the text of the footnotes that are referred to, by number, from all the rest but stray notes. */
export function withoutNotes(paragraphs: Paragraph[]) {
  const isNote = ({ style }: Paragraph) => style.kind === "note";
  const references = paragraphs.flatMap((it) =>
    isNote(it) ? [] : it.runs.flatMap((run) => run.note ?? []),
  );
  const notes = new Map(references.map(({ number }) => [number, [] as Paragraph[]]));
  const body: Paragraph[] = [];
  for (const [index, paragraph] of paragraphs.entries()) {
    const own = isNote(paragraph) ? notes.get(paragraph.number!) : undefined;
    const texts = isStrayNote(paragraph) ? [] : own;
    (texts ?? body).push(paragraph);
    const partsTables = [body.at(-1), paragraphs[index + 1]].every(
      (it) => it?.style.kind === "row",
    );
    if (texts && partsTables) body.push({ style: PLAIN, runs: [] });
  }
  return { body, notes };
}

/** The same paragraphs, but that the footnotes change places so as to stand in the order of their numbers. */
export function withNotesInOrder(paragraphs: Paragraph[]): Paragraph[] {
  const isNote = ({ style, number }: Paragraph) => style.kind === "note" && number !== undefined;
  const sorted = paragraphs.filter(isNote).sort((one, other) => one.number! - other.number!);
  let next = 0;
  return paragraphs.map((it) => (isNote(it) ? sorted[next++] : it));
}

/**
 * A character that neither XML nor paper could show becomes its sign, as on screen. Marks of direction
 * are left out, so that figures stand in the order that they had there.
 */
export function visible(text: string): string {
  return withSigns(withoutMarks(text)).replace(/[\ufffe\uffff]/g, "\ufffd");
}

/** Whether it is the text of a footnote whose reference has been deleted. No finished document has those. */
export function isStrayNote({ style, number }: Paragraph): boolean {
  return style.kind === "note" && number === undefined;
}

/** The ids of the exhibits that are shown as pictures. */
export function picturesIn(paragraphs: Paragraph[]): string[] {
  return [
    ...new Set(paragraphs.flatMap(({ style }) => (style.kind === "picture" ? style.exhibit : []))),
  ];
}
