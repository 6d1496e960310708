// A suggested change as it stands on screen, and what typing does to one.

import type { ChangeDesc, EditorState, Text, Transaction } from "@codemirror/state";
import { formatted, formattingOf } from "../editor/state";
import { EMPHASES, shiftSpans, type Span } from "../format/formatting";
import { toFormats, toSpans } from "../format/wire";
import type { Accepted, Context, Suggest, Suggestion } from "../peer/types";
import { textOf, toPoints } from "../text/units";

/** So much text on either side tells the peer where a suggestion is, whatever has arrived meanwhile. */
const CONTEXT_UNITS = 24;

/** Positions count UTF-16 units of the text on screen, of which `insert` is no part. */
export interface Proposal {
  from: number;
  to: number;
  insert: string;
  /** How `insert` is to look, by its own slots. */
  spans: Span[];
  /** Whether the text that it was made on has changed since, so that `from` and `to` only say where to draw it. */
  isOvertaken?: boolean;
}

export function proposalOf(it: Suggestion, locate: (points: number) => number): Proposal {
  const spans = it.formats ? toSpans(textOf(it.insert), it.formats) : [];
  return { from: locate(it.at), to: locate(it.at + it.delete), insert: it.insert, spans };
}

/** Whether it keeps its words, and only formats them. */
export function onlyFormats(text: Text, { from, to, insert }: Proposal): boolean {
  return to - from === insert.length && text.sliceString(from, to) === insert;
}

export function isIdle(was: string, it: Proposal): boolean {
  return was === it.insert && !(it.spans.length && it.insert);
}

/** Text that is inserted at either end stays outside. */
export function moveWith(it: Proposal, changes: ChangeDesc) {
  changes.iterChangedRanges((from, to) => {
    const losesNeighbour = it.from === it.to && from < to && from <= it.to && it.from <= to;
    if (losesNeighbour || (from < it.to && it.from < to)) it.isOvertaken = true;
  });
  it.to = changes.mapPos(it.to, -1);
  it.from = Math.min(it.to, changes.mapPos(it.from, 1));
}

/** What is left to suggest of a proposal that replaced `old`, once some changes have carried out a wording of it. */
export function restOf(
  it: Proposal,
  old: string,
  { was, insert }: Accepted,
  changes: ChangeDesc,
  text: Text,
): Proposal | undefined {
  const length = old.length - was.length + insert.length;
  const isCarriedOut = (words: string) => {
    for (let at = 0; at + was.length <= old.length; at++)
      if (old.startsWith(was, at) && words.startsWith(insert, at))
        if (words === old.slice(0, at) + insert + old.slice(at + was.length)) return true;
  };
  // Whole lines may come with the newline on their other side.
  const from = [changes.mapPos(it.from, -1), changes.mapPos(it.to, 1) - length].find(
    (at) => at >= 0 && isCarriedOut(text.sliceString(at, at + length)),
  );
  if (from !== undefined) return { from, to: from + length, insert: it.insert, spans: it.spans };
}

/** Leaves out of a proposal so many units at its start, which the text has already. */
export function skip(it: Proposal, units: number) {
  it.spans = spansWithin(it.spans, units, it.insert.length);
  [it.from, it.insert] = [it.from + units, it.insert.slice(units)];
}

/** The parts of some spans that are on a stretch of text, by the slots of that. */
export function spansWithin(spans: Span[], start: number, end: number): Span[] {
  return shiftSpans(spans, -start)
    .map((it) => {
      const least = Number(it.attribute !== "paragraph");
      return { ...it, from: Math.max(it.from, least), to: Math.min(it.to, end - start + 1) };
    })
    .filter(({ from, to }) => from < to);
}

/** The style of each line that a change begins, since a line that is accepted with none takes its neighbours'. */
export function lineStyles(
  before: EditorState,
  after: EditorState,
  { from, to, start, end }: Record<"from" | "to" | "start" | "end", number>,
): Span[] {
  const heads = Array.from(after.sliceDoc(start, end).matchAll(/\n/g), ({ index }) => index + 1);
  if (!heads.length) return [];
  const line = before.doc.lineAt(from);
  const own = formattingOf(before).at("paragraph", line.from);
  const styleIn = (slot: number) => formattingOf(after).at("paragraph", start + slot);
  if (from === line.from) {
    // A line that is only pushed down keeps whatever style it has by then.
    const isPushedDown = from === to && line.length && styleIn(heads.at(-1)!) === own;
    if (isPushedDown) heads.pop();
    heads.unshift(0);
  }
  if (!own && !heads.some(styleIn)) return [];
  return heads.map((at) => ({ attribute: "paragraph", from: at, to: at + 1, value: styleIn(at) }));
}

/** What an edit would have done, change by change, each with where the cursor would be in it. */
export function proposalsIn({ changes, startState, state }: Transaction) {
  const [{ set }, { head }] = [state.field(formatted), state.selection.main];
  const all: (Proposal & { caret?: number })[] = [];
  const within = (start: number, end: number) => spansWithin(set, start, end);
  changes.iterChanges((from, to, start, end, inserted) => {
    const caret = start <= head && head <= end ? head - start : undefined;
    const styles = lineStyles(startState, state, { from, to, start, end });
    const others = within(start, end).filter(
      (it) => !styles.length || it.attribute !== "paragraph",
    );
    all.push({ from, to, insert: inserted.toString(), spans: [...others, ...styles], caret });
  });
  if (all.length || !set.length) return all;
  const reach = ({ attribute, from, to }: Span) =>
    attribute === "paragraph" ? [from, startState.doc.lineAt(to - 1).to] : [from - 1, to - 1];
  const ends = set.flatMap(reach).sort((one, other) => one - other);
  const [from, to] = [Math.max(0, ends[0]), ends.at(-1)!];
  return [{ from, to, insert: startState.sliceDoc(from, to), spans: within(from, to) }];
}

/** Puts some text in place of a part of what a proposal inserts. It takes the emphases of what it follows. */
export function retype(it: Proposal, from: number, to: number, text: string, spans: Span[] = []) {
  const move = (slot: number, joins: boolean) =>
    slot < from + 1 || (slot === from + 1 && !joins)
      ? slot
      : Math.max(slot - to, 1) + from + text.length;
  const grows = ({ attribute }: Span) => EMPHASES.some((it) => it === attribute);
  it.insert = it.insert.slice(0, from) + text + it.insert.slice(to);
  it.spans = it.spans
    .map((span) => ({ ...span, from: move(span.from, true), to: move(span.to, grows(span)) }))
    .concat(shiftSpans(spans, from).filter((span) => !from || span.to > from + 1))
    .filter((span) => span.from < span.to);
}

/** Where a proposal is, as the peer is told. */
export type Place = Pick<Suggest, "at" | "delete" | "version"> & { context: Context };

export function placeOf(doc: Text, it: Proposal): Place {
  const at = toPoints(doc, it.from);
  const before = doc.sliceString(Math.max(0, it.from - CONTEXT_UNITS), it.from);
  const after = doc.sliceString(it.to, it.to + CONTEXT_UNITS);
  const context = {
    before: before.replace(/^[\udc00-\udfff]/, ""),
    was: doc.sliceString(it.from, it.to),
    after: after.replace(/[\ud800-\udbff]$/, ""),
  };
  return { at, delete: toPoints(doc, it.to) - at, context };
}

export function toRequest(document: string, place: Place, it: Proposal): Suggest {
  const insert = it.insert.toWellFormed();
  const formats = it.spans.length ? toFormats(textOf(insert), it.spans) : undefined;
  return { document, ...place, insert, formats };
}

/** A change in plain words, for where it cannot be drawn. */
export function describeProposal(was: string, insert: string): string {
  const quoted = (words: string) =>
    /^\n+$/.test(words) ? "a break between paragraphs" : `“${words.replace(/^\n+|\n+$/g, "")}”`;
  if (was === insert) return `change the formatting of ${quoted(was)}`;
  if (was && insert) return `replace ${quoted(was)} with ${quoted(insert)}`;
  return was ? `delete ${quoted(was)}` : `add ${quoted(insert)}`;
}
