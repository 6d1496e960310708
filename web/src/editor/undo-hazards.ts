// Whether taking an edit back could make the words around it read as nobody meant.

import type { ChangeDesc, ChangeSet, EditorState, Line, Text } from "@codemirror/state";
import { styleOf } from "./state";

/** How far the words beside an edit are taken to reach. */
const WORD_LENGTH = 40;
/** Matches where a NUL has been put inside a word or a figure. */
const MID_WORD = /[\p{L}\p{N}][.,]?\0[.,]?[\p{L}\p{N}]/u;
/** Matches where a NUL has been put between two sentences, lines or cells. */
const BETWEEN_SENTENCES = /[\n\t] *\0|\0 *[\n\t]|\p{STerm}[\p{Pe}\p{Pf}"'†]*( +\0|\0 )|[。！？]\0/u;
/** Matches what reads the same in any sentence: a drafting note in square brackets, or mere spaces. */
const ASIDE = /^\s*(\[[^\]]*\]\s*)?$/;

export type Place = [from: number, to: number];

export interface Headings {
  words: string[];
  /** Where each tab between them is. One is null once it has been deleted, with its column. */
  tabs: (number | null)[];
}

/** The headings of the table to which some changes would add a row, if they would. */
export function headingsAbove(state: EditorState, changes: ChangeSet): Headings | undefined {
  let first: Line | undefined;
  const isRow = (number: number) => styleOf(state, state.doc.line(number)).kind === "row";
  changes.iterChanges((from, _to, _start, _end, restored) => {
    if (!/\n.*\t/.test(restored.toString())) return;
    for (let { number } = state.doc.lineAt(from); number && isRow(number); number--)
      first = state.doc.line(number);
  });
  if (!first) return;
  const { from, text } = first;
  return {
    words: text.split("\t"),
    tabs: Array.from(text.matchAll(/\t/g), (it) => from + it.index),
  };
}

/** Whether a row that some changes bring back would have its figures under other headings. One may have been reworded. */
export function haveColumnsChanged(
  state: EditorState,
  changes: ChangeSet,
  headings?: Headings,
): boolean {
  const now = headings && headingsAbove(state, changes)?.words;
  if (!now) return false;
  const { words, tabs } = headings;
  const hasMoved = (it: string, index: number) => it && it !== now[index] && now.includes(it);
  return now.length !== words.length || tabs.includes(null) || words.some(hasMoved);
}

/** The words of a line that are near a position, by which a reader can find it. */
export function wordsAround(doc: Text, at: number): string {
  const line = doc.lineAt(at);
  const [from, to] = [
    Math.max(line.from, at - WORD_LENGTH),
    Math.min(line.to, at + 2 * WORD_LENGTH),
  ];
  const words = doc.sliceString(from, to);
  const rest = from > line.from ? words.replace(/^\S*\s/, "… ") : words;
  return (to < line.to ? rest.replace(/\s\S*$/, " …") : rest).trim();
}

export function placesOf(changes: ChangeDesc, doc: Text): Place[] {
  const places: Place[] = [];
  changes.iterChangedRanges((from, to) => {
    const before = doc.sliceString(Math.max(0, from - WORD_LENGTH), from);
    const after = doc.sliceString(to, to + WORD_LENGTH);
    places.push([from - /\S* *$/.exec(before)![0].length, to + /^ *\S*/.exec(after)![0].length]);
  });
  return places;
}

/**
 * Whether an undo could make a colleague's words beside it read as nobody meant. It could if it
 * brings back less than whole lines, cuts a word, or takes away what parts two words or two cells.
 */
export function mayGarble(state: EditorState, changes: ChangeSet, places: Place[]): boolean {
  // A line that a colleague has begun there may be the very one that would come back.
  const hasNewLine = places.some(([from, to]) => state.sliceDoc(from, to).includes("\n"));
  let garbles = false;
  const result = changes.apply(state.doc);
  const isMidWord = (at: number) =>
    MID_WORD.test(`${state.sliceDoc(Math.max(0, at - 3), at)}\0${state.sliceDoc(at, at + 3)}`);
  changes.iterChanges((from, to, start, end, restored) => {
    const [gone, line] = [state.sliceDoc(from, to), state.doc.lineAt(from)];
    // Whole lines garble nothing, but for rows, whose headings may have changed.
    const areLines = from === line.to && /^\n[^\t]*$/.test(restored.toString());
    if (!gone && !hasNewLine && areLines) return;
    const joinsCells = gone.split("\n")[0].includes("\t") && styleOf(state, line).kind === "row";
    const joinsWords = start > 0 && /^\S\S$/.test(result.sliceString(start - 1, start + 1));
    garbles ||= start < end || joinsCells || joinsWords || [from, to].some(isMidWord);
  });
  return garbles;
}

/** Whether some changes take away words that run on into a colleague's, which would be left in another sentence. */
export function strandsWords(doc: Text, changes: ChangeDesc, theirs: Place[]): boolean {
  const edges = new Set<number>();
  changes.iterChangedRanges((from, to) => from < to && edges.add(from).add(to));
  const runsOn = (at: number) =>
    !BETWEEN_SENTENCES.test(
      `${doc.sliceString(Math.max(0, at - WORD_LENGTH), at)}\0${doc.sliceString(at, at + WORD_LENGTH)}`,
    );
  return theirs.some(
    (place) =>
      !ASIDE.test(doc.sliceString(...place)) && place.some((at) => edges.has(at) && runsOn(at)),
  );
}
