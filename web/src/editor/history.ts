// Undo and redo of one's own edits, with their formatting, among those of colleagues.
//
// CodeMirror's history lives in one editor's state, and misplaces positions that lie in text which an
// undo will bring back. This one is kept while other documents are open, and its spans are exact.

import {
  Annotation,
  type ChangeDesc,
  ChangeSet,
  type ChangeSpec,
  type EditorSelection,
  type EditorState,
  type Line,
  MapMode,
  type Text,
  type Transaction,
} from "@codemirror/state";
import { mapSpans, type Span } from "../format/formatting";
import { formatted, formattingOf, styleOf, wantFormats } from "./state";

const DEPTH = 500;
/** Keystrokes that are closer together than this are undone together. */
const BURST_MS = 500;
/** How far the words beside an edit are taken to reach. */
const WORD_LENGTH = 40;
/** Matches where a NUL has been put inside a word or a figure. */
const MID_WORD = /[\p{L}\p{N}][.,]?\0[.,]?[\p{L}\p{N}]/u;

type Direction = "undo" | "redo";
const replayed = Annotation.define<Direction>();

type Place = [from: number, to: number];

interface Headings {
  words: string[];
  /** Where each tab between them is. One is null once it has been deleted, with its column. */
  tabs: (number | null)[];
}

/** What takes one edit back. */
interface Entry {
  changes: ChangeSet;
  /** These and the selection are in the text that the changes lead to. */
  spans: Span[];
  selection: EditorSelection;
  /** What the edit set, in the text that the changes start from. */
  set: Span[];
  /** Takes back a choice of wording, which the peer carried out. */
  takeBack?: () => void;
  /** The changes by others that the entries beneath have yet to be moved past. */
  owed?: ChangeDesc;
  /** What it would change, with the words on either side. */
  places: Place[];
  /** If it brings back a row, the headings that its table had. */
  headings?: Headings;
  /** Whether someone else has changed the text in one of those places. */
  isBuiltOn?: boolean;
}

export class History {
  private readonly stacks: Record<Direction, Entry[]> = { undo: [], redo: [] };
  private lastTypedAt = -Infinity;

  get isEmpty(): boolean {
    return !this.stacks.undo.length && !this.stacks.redo.length;
  }

  /** Takes note of an edit that was made here. */
  record(transaction: Transaction) {
    const [entry, direction] = [inverseOf(transaction), transaction.annotation(replayed)];
    const stack = direction === "undo" ? this.stacks.redo : this.stacks.undo;
    if (!direction) this.stacks.redo = [];
    const isKeystroke = transaction.isUserEvent("input.type") || transaction.isUserEvent("delete");
    const isInBurst = performance.now() - this.lastTypedAt < BURST_MS;
    const isComposing =
      transaction.isUserEvent("input.type.compose") &&
      !transaction.isUserEvent("input.type.compose.start");
    this.lastTypedAt = isKeystroke ? performance.now() : -Infinity;

    const top = stack.at(-1);
    if (top && isKeystroke && (isInBurst || isComposing) && adjoins(transaction.changes, top)) {
      top.spans = [...mapSpans(entry.spans, top.changes), ...top.spans];
      top.set = [...mapSpans(top.set, transaction.changes), ...entry.set];
      top.changes = entry.changes.compose(top.changes);
      top.places = placesOf(top.changes, transaction.newDoc);
      top.headings = headingsAbove(transaction.state, top.changes);
    } else if (stack.push(entry) > DEPTH) stack.shift();
  }

  /** Adds a step that changes nothing here, and whose undoing calls `takeBack`. */
  recordChoice({ doc, selection }: EditorState, takeBack: () => void) {
    const changes = ChangeSet.empty(doc.length);
    this.stacks.undo.push({ changes, spans: [], set: [], places: [], selection, takeBack });
  }

  /** Takes note of somebody else's change. */
  map(theirs: ChangeDesc) {
    for (const stack of Object.values(this.stacks)) mapTop(stack, theirs);
  }

  /** Says whether it could be done, which it cannot if that would garble what a colleague wrote.
   * The next call then goes on to the edit before. */
  replay(direction: Direction, state: EditorState, dispatch: (it: Transaction) => void): boolean {
    const stack = this.stacks[direction];
    const entry = state.readOnly ? undefined : stack.at(-1);
    if (!entry) return true;
    stack.pop();
    const { changes, spans, selection, takeBack, owed } = entry;
    if (owed) mapTop(stack, owed);
    if ((entry.isBuiltOn && mayGarble(state, entry)) || haveColumnsChanged(state, entry)) {
      // The edit stays, as if a colleague had made it, so that those before it can still be undone.
      mapTop(stack, changes.invertedDesc);
      return false;
    }
    if (takeBack) takeBack();
    else if (changes.empty && !spans.length) return this.replay(direction, state, dispatch);
    else {
      const theirs = mapSpans(restyledSince(state, entry.set), changes);
      const [effects, annotations] = [
        wantFormats.of([...spans, ...theirs]),
        replayed.of(direction),
      ];
      const replay = { changes, effects, selection, annotations, scrollIntoView: true };
      dispatch(state.update({ ...replay, filter: false }));
    }
    return true;
  }
}

function inverseOf({ changes: typed, startState, state }: Transaction): Entry {
  const changes = withHeads(typed, startState.doc);
  const [before, inverse] = [formattingOf(startState), changes.invert(startState.doc)];
  const { set } = state.field(formatted);
  const overwritten = mapSpans(set, inverse);
  const spans = overwritten.flatMap(({ attribute, from, to }) =>
    before.spans(from, to, [attribute]),
  );
  changes.iterChangedRanges((from, to) => {
    for (const span of before.spans(from + 1, to + 1)) spans.push(span);
  });
  const places = placesOf(inverse, state.doc);
  const headings = headingsAbove(state, inverse);
  return { changes: inverse, spans, set, places, headings, selection: startState.selection };
}

/**
 * The same changes, but that deleted lines go with the line feed before them. The peer reports a colleague's
 * new lines in that form, so only then can the two be told to be in one place.
 */
function withHeads(changes: ChangeSet, doc: Text): ChangeSet {
  const moved: ChangeSpec[] = [];
  let done = 0;
  changes.iterChanges((from, to, _start, _end, insert) => {
    const areLines = [from, to].every((it) => doc.sliceString(it - 1, it) === "\n");
    const back = Number(!insert.length && from > done && areLines && from < doc.lineAt(from).to);
    moved.push({ from: from - back, to: to - back, insert });
    done = to;
  });
  return ChangeSet.of(moved, doc.length);
}

/** The headings of the table to which some changes would add a row, if they would. */
function headingsAbove(state: EditorState, changes: ChangeSet): Headings | undefined {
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

/** Whether a row that an entry brings back would have its figures under other headings. One may have been reworded. */
function haveColumnsChanged(state: EditorState, { headings, changes }: Entry): boolean {
  const now = headings && headingsAbove(state, changes)?.words;
  if (!now) return false;
  const { words, tabs } = headings;
  const hasMoved = (it: string, index: number) => it && it !== now[index] && now.includes(it);
  return now.length !== words.length || tabs.includes(null) || words.some(hasMoved);
}

function placesOf(changes: ChangeDesc, doc: Text): Place[] {
  const places: Place[] = [];
  changes.iterChangedRanges((from, to) => {
    const before = doc.sliceString(Math.max(0, from - WORD_LENGTH), from);
    const after = doc.sliceString(to, to + WORD_LENGTH);
    places.push([from - /\S* *$/.exec(before)![0].length, to + /^ *\S*/.exec(after)![0].length]);
  });
  return places;
}

function mapTop(stack: Entry[], theirs: ChangeDesc) {
  const top = stack.at(-1);
  if (!top) return;
  const beneath = theirs.mapDesc(top.changes, true);
  top.isBuiltOn ||= top.places.some(([from, to]) => theirs.touchesRange(from, to));
  top.places = top.places.map(([from, to]) => [theirs.mapPos(from, -1), theirs.mapPos(to, 1)]);
  if (top.headings)
    top.headings.tabs = top.headings.tabs.map((at) =>
      at === null ? at : theirs.mapPos(at, 1, MapMode.TrackAfter),
    );
  top.changes = top.changes.map(theirs);
  top.spans = mapSpans(top.spans, beneath);
  top.set = mapSpans(top.set, theirs);
  top.selection = top.selection.map(beneath);
  top.owed = top.owed?.composeDesc(beneath) ?? beneath;
}

/**
 * Whether an entry could make a colleague's words beside it read as nobody meant. It could if it
 * brings back less than whole lines, cuts a word, or takes away what parts two words or two cells.
 */
function mayGarble(state: EditorState, { changes, places }: Entry): boolean {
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

/** The present formatting, wherever someone else has changed what an edit set. */
function restyledSince(state: EditorState, set: Span[]): Span[] {
  return set.flatMap(({ attribute, from, to, value }) =>
    formattingOf(state)
      .spans(from, to, [attribute])
      .filter((span) => span.value !== value),
  );
}

function adjoins(changes: ChangeDesc, top: Entry): boolean {
  let touches = false;
  changes.iterChangedRanges((from, to) => (touches ||= !!top.changes.touchesRange(from, to)));
  return touches;
}
