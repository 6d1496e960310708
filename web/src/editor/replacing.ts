// What Replace does to formatting. It retypes each match whole, though much of that may only be repeated.

import { EditorState, Transaction } from "@codemirror/state";
import { shiftSpans, type Span } from "../format/formatting";
import { count } from "../words";
import { crossesBounds, type Stretch } from "./bounds";
import { explain, formattingOf, styleOf, styleSpan, wantFormats } from "./state";

/** A word, a number or a sign, and the spaces after it. */
const WORD = /([\p{L}\p{M}]+|\p{N}+|[^ ]) */gu;
/** A repeated passage is sought from so many places of each word, which bounds the work. */
const PLACES_TRIED = 64;

/** Some of a match that its replacement repeats, by its offset in each. */
interface Repeat {
  old: number;
  now: number;
  length: number;
}

/** Repeated words keep their formatting, and a match is left alone if a row or a footnote would come apart. */
export const replacing = EditorState.transactionFilter.of((edit) => {
  if (!edit.isUserEvent("input.replace") || !edit.docChanged) return edit;
  const { startState: state } = edit;
  const [changes, spans] = [[] as (Stretch & { insert: string })[], [] as Span[][]];
  let [growth, skipped] = [0, 0];
  edit.changes.iterChanges((from, to, _start, _end, text) => {
    const insert = text.toString();
    if (crossesBounds(state, { from, to }, insert)) return void skipped++;
    changes.push({ from, to, insert });
    spans.push(shiftSpans(formatsKept(state, { from, to }, insert), growth));
    growth += insert.length - (to - from);
  });
  const kept = wantFormats.of(spans.flat());
  if (!skipped) return [edit, { effects: kept }];
  const notice = `Not replaced: ${count(skipped, "result")}, where that would have split or joined cells or footnotes.`;
  const userEvent = edit.annotation(Transaction.userEvent);
  return { changes, effects: [kept, explain.of(notice)], userEvent };
});

/** The formatting of a text that takes the place of a match. New words are struck only if all that they replace is. */
function formatsKept(state: EditorState, { from, to }: Stretch, insert: string): Span[] {
  const [formatting, old] = [formattingOf(state), state.sliceDoc(from, to)];
  const all = formatting.spans(from + 1, to + 1);
  const isEven = (it: Span) =>
    !it.value || (it.to - it.from === old.length && it.attribute !== "note");
  if (!insert || all.every(isEven)) return [];
  const striking = shiftSpans(formatting.spans(from + 1, to + 1, ["strike"]), -from - 1);
  const repeats = [...repeatedWords(old, insert), ...repeatedEnds(old, insert, striking)];
  const replaced = old.split("");
  for (const it of repeats) replaced.fill(" ", it.old, it.old + it.length);
  const lost = striking.filter((it) => replaced.slice(it.from, it.to).join("").trim());
  const isLive = (lost.length ? lost : striking).some(({ value }) => !value);
  const value = isLive ? "" : striking.find((it) => it.value)!.value;
  // The last line feed holds the style of the words after the match.
  const [last, lastStart] = [state.doc.lineAt(to), from + insert.lastIndexOf("\n") + 1];
  const headsRest = from < last.from && to < last.to && from < lastStart;
  return [
    { attribute: "strike", from: from + 1, to: from + insert.length + 1, value },
    ...repeats.flatMap(({ old, now, length }) =>
      shiftSpans(formatting.spans(from + old + 1, from + old + length + 1), now - old),
    ),
    ...(headsRest ? [styleSpan(lastStart, styleOf(state, last))] : []),
  ];
}

/** The first and the last of a text's stretches, where another text begins or ends alike. One may be part of a word. */
function repeatedEnds(old: string, now: string, stretches: Stretch[]): Repeat[] {
  const [head, tail] = [old.slice(0, stretches[0].to), old.slice(stretches.at(-1)!.from)];
  const isMidWord = (at: number) => /^[\p{L}\p{N}]{2}$/u.test(old.slice(at - 1, at + 1));
  const [{ length }, repeats] = [tail, [] as Repeat[]];
  if (isMidWord(head.length) && now.startsWith(head))
    repeats.push({ old: 0, now: 0, length: head.length });
  if (isMidWord(old.length - length) && now.endsWith(tail))
    repeats.push({ old: old.length - length, now: now.length - length, length });
  return repeats;
}

/** The passages of whole words that two texts share. Each word of the second is in the longest that has it. */
function repeatedWords(oldText: string, newText: string): Repeat[] {
  const [old, now] = [oldText, newText].map((text) => [...text.matchAll(WORD)]);
  const places = new Map<string, number[]>();
  for (const [index, [, word]] of old.entries())
    places.set(word, [...(places.get(word) ?? []), index].slice(0, PLACES_TRIED));
  const passages: Repeat[] = [];
  for (const [index, [, word]] of now.entries())
    for (const place of places.get(word) ?? []) {
      const isShared = (by: number) =>
        old[place + by] && old[place + by][1] === now[index + by]?.[1];
      if (isShared(-1)) continue;
      let length = 1;
      while (isShared(length)) length++;
      passages.push({ old: place, now: index, length });
    }
  const sources = new Map<number, number>();
  for (const it of passages.sort((one, other) => other.length - one.length))
    for (let nth = 0; nth < it.length; nth++)
      if (!sources.has(it.now + nth)) sources.set(it.now + nth, it.old + nth);
  return Array.from(sources, ([index, place]) => ({
    old: old[place].index,
    now: now[index].index,
    length: Math.min(old[place][0].length, now[index][0].length),
  }));
}
