// A suggested change as it stands on screen, and what typing does to one.

import type { ChangeDesc, EditorState, Text, Transaction } from "@codemirror/state";
import { formatted } from "../editor/state";
import { EMPHASES, shiftSpans, type Span } from "../format/formatting";
import { toFormats, toSpans } from "../format/wire";
import type { Suggest, Suggestion } from "../peer/types";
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
}

export function proposalOf(it: Suggestion, locate: (points: number) => number): Proposal {
  const spans = it.formats ? toSpans(textOf(it.insert), it.formats) : [];
  return { from: locate(it.at), to: locate(it.at + it.delete), insert: it.insert, spans };
}

/** Whether it keeps its words, and only formats them. */
export function onlyFormats(text: Text, { from, to, insert }: Proposal): boolean {
  return to - from === insert.length && text.sliceString(from, to) === insert;
}

export function isIdle(text: Text, it: Proposal): boolean {
  return onlyFormats(text, it) && !(it.spans.length && it.insert);
}

/** Text that is inserted at either end stays outside. */
export function moveWith(it: Proposal, changes: ChangeDesc) {
  it.to = changes.mapPos(it.to, -1);
  it.from = Math.min(it.to, changes.mapPos(it.from, 1));
}

/** What an edit would have done, change by change, each with where the cursor would be in it. */
export function proposalsIn({ changes, startState, state }: Transaction) {
  const [{ set }, { head }] = [state.field(formatted), state.selection.main];
  const all: (Proposal & { caret?: number })[] = [];
  const within = (start: number, end: number) =>
    shiftSpans(set, -start)
      .map((it) => {
        const least = Number(it.attribute !== "paragraph");
        return { ...it, from: Math.max(it.from, least), to: Math.min(it.to, end - start + 1) };
      })
      .filter(({ from, to }) => from < to);
  changes.iterChanges((from, to, start, end, inserted) => {
    const caret = start <= head && head <= end ? head - start : undefined;
    all.push({ from, to, insert: inserted.toString(), spans: within(start, end), caret });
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

export function toRequest({ doc }: EditorState, document: string, it: Proposal): Suggest {
  const [at, insert] = [toPoints(doc, it.from), it.insert.toWellFormed()];
  const before = doc.sliceString(Math.max(0, it.from - CONTEXT_UNITS), it.from);
  const after = doc.sliceString(it.to, it.to + CONTEXT_UNITS);
  const context = {
    before: before.replace(/^[\udc00-\udfff]/, ""),
    was: doc.sliceString(it.from, it.to),
    after: after.replace(/[\ud800-\udbff]$/, ""),
  };
  const formats = it.spans.length ? toFormats(textOf(insert), it.spans) : undefined;
  return { document, at, delete: toPoints(doc, it.to) - at, insert, formats, context };
}

/** A change in plain words, for where it cannot be drawn. */
export function describeProposal(was: string, insert: string): string {
  const quoted = (words: string) =>
    /^\n+$/.test(words) ? "a break between paragraphs" : `“${words.replace(/^\n+|\n+$/g, "")}”`;
  if (was === insert) return `change the formatting of ${quoted(was)}`;
  if (was && insert) return `replace ${quoted(was)} with ${quoted(insert)}`;
  return was ? `delete ${quoted(was)}` : `add ${quoted(insert)}`;
}
