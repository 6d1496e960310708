// Unsaved typing, together with the sentences that it was typed in, as it is shown if it cannot be saved.

import { ChangeSet, type Text } from "@codemirror/state";
import { type Formatting, shiftSpans, type Span } from "../format/formatting";
import type { Step } from "../peer/types";
import { textOf } from "./units";

/** So much is looked at on either side of a change for the ends of its sentence. */
const CONTEXT_UNITS = 1000;
/** Matches where one sentence or paragraph has ended, before the space that follows it. */
const ENDS = /(?<=[.!?。])(?=\s)|(?=\n)/g;

export interface Passage {
  /** Whole sentences, as they were before the typing. */
  was: string;
  /** Where they began. */
  at: number;
  /** What was done to them, in ascending order. Positions count UTF-16 units of `was`. */
  changes: { from: number; to: number; insert: string }[];
  /** The formatting of what was inserted or restyled, by slot of the text that results. */
  spans: Span[];
}

/** One thing that was done to a range of a text. It has no `insert` if it only formats. */
interface Touch {
  from: number;
  to: number;
  insert?: string;
  spans: Span[];
}

/**
 * The passages of some changes to a text, and of the `restyled` slots, since striking a word out changes
 * what its sentence says. Those and the formatting are of the text which the changes lead to.
 */
export function passagesOf(
  text: Text,
  changes: ChangeSet,
  formatting: Formatting,
  restyled: Span[] = [],
): Passage[] {
  const [touched, back] = [[] as Touch[], changes.invertedDesc];
  changes.iterChanges((from, to, newFrom, newTo, inserted) => {
    const spans = formatting.spans(newFrom + 1, newTo + 1).filter(({ value }) => value);
    touched.push({ from, to, insert: inserted.toString(), spans });
  });
  for (const { attribute, from, to } of restyled) {
    // The slot of a paragraph's style is that of the line feed before it.
    const start = Math.max(0, attribute === "paragraph" ? Math.min(from, to - 1) : from - 1);
    // The formatting of what was inserted has been taken already.
    if (back.touchesRange(start, to - 1) === "cover") continue;
    const spans = formatting.spans(from, to, [attribute]);
    touched.push({ from: back.mapPos(start, -1), to: back.mapPos(to - 1, 1), spans });
  }
  const passages: Passage[] = [];
  let newStart = 0;
  for (const { from, to, insert, spans } of touched.sort((one, other) => one.from - other.from)) {
    const [start, end] = sentencesAround(text, from, to);
    let passage = passages.at(-1);
    if (!passage || start > passage.at + passage.was.length) {
      passages.push((passage = { was: "", at: start, changes: [], spans: [] }));
      newStart = changes.mapPos(start, -1);
    }
    const { at, was } = passage;
    if (end > at + was.length) passage.was = text.sliceString(at, end);
    if (insert !== undefined) passage.changes.push({ from: from - at, to: to - at, insert });
    for (const span of shiftSpans(spans, -newStart)) passage.spans.push(span);
  }
  return passages;
}

export function isTouched({ at, was }: Passage, by: ChangeSet): boolean {
  return !!by.touchesRange(at, at + was.length);
}

/** Whether a change deletes the text on both sides of some of a passage's typing, with more than a word. */
export function isCutOut({ at, was, changes }: Passage, by: ChangeSet): boolean {
  let isCut = false;
  by.iterChangedRanges((start, end) => {
    const [from, to] = [start - at, end - at];
    const isAround = changes.some((it) => from < it.from && it.to < to);
    isCut ||= isAround && /\s/.test(was.slice(Math.max(0, from), to));
  });
  return isCut;
}

/** One edit that makes the changes of some passages to a text of this length. */
export function editOf(passages: Passage[], length: number): [ChangeSet, Span[]] {
  const specs = passages.flatMap(({ at, changes }) =>
    changes.map(({ from, to, insert }) => ({
      from: at + from,
      to: at + to,
      insert: textOf(insert),
    })),
  );
  const changes = ChangeSet.of(specs, length);
  return [changes, passages.flatMap(({ at, spans }) => shiftSpans(spans, changes.mapPos(at, -1)))];
}

/** The words that some edits leave behind, for when not even their sentences are known. */
export function wordsOf(edits: Step[][]): string[] {
  const typed: { at: number; chars: string[] }[] = [];
  for (const step of edits.flatMap((steps) => steps.toReversed())) {
    const last = typed.at(-1);
    const offset = last ? step.at - last.at : -1;
    if (last && offset >= 0 && offset <= last.chars.length) {
      last.chars = [
        ...last.chars.slice(0, offset),
        ...step.insert,
        ...last.chars.slice(offset + step.delete),
      ];
    } else {
      typed.push({ at: step.at, chars: [...step.insert] });
    }
  }
  return typed.map(({ chars }) => chars.join("")).filter((words) => words);
}

/** A range widened to whole sentences. Typing on a blank line goes with the sentence before it. */
function sentencesAround(text: Text, from: number, to: number): [start: number, end: number] {
  const before = text.sliceString(Math.max(0, from - CONTEXT_UNITS), from);
  const earlier = [...before.trimEnd().matchAll(ENDS)].at(-1);
  const start = from - before.length + (earlier ? earlier.index + 1 : 0);
  const first = Math.max(0, to - 1);
  const after = text.sliceString(first, to + CONTEXT_UNITS);
  const later = [...after.matchAll(ENDS)].find(({ index }) => first + index >= to);
  return [start, first + (later?.index ?? after.length)];
}
