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
  MapMode,
  type Text,
  type Transaction,
} from "@codemirror/state";
import { mapSpans, type Span } from "../format/formatting";
import { formatted, formattingOf, wantFormats } from "./state";
import {
  haveColumnsChanged,
  type Headings,
  headingsAbove,
  mayGarble,
  type Place,
  placesOf,
  strandsWords,
} from "./undo-hazards";

const DEPTH = 500;
/** So far back is the other half of a replacement sought. */
const HALVES_APART = 50;
/** Keystrokes that are closer together than this are undone together. */
const BURST_MS = 500;

type Direction = "undo" | "redo";
const replayed = Annotation.define<Direction>();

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
  /** Where someone else has changed the text in one of those places, if anyone has. */
  builtOnAt?: number;
  /** What others have written in the text that it takes away, or right beside that. */
  theirs: Place[];
  /** The words that it was to take away, and their striking. */
  takes: string;
  striking: Span[];
  /** Whether someone else has deleted any of those. */
  isCutInto?: boolean;
  /** Whether it is one half of a move or a replacement whose other half has had to stay. */
  isHalf?: boolean;
}

export class History {
  /** The position that stood in the way of the last replay that could not be done. */
  refusedAt = 0;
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
      top.builtOnAt &&= transaction.changes.mapPos(top.builtOnAt, -1);
      top.theirs = mapPlaces(top.theirs, transaction.changes);
      top.takes = wordsTaken(top.changes, transaction.newDoc);
      top.striking = [...mapSpans(top.striking, transaction.changes), ...entry.striking];
      top.places = placesOf(top.changes, transaction.newDoc);
      top.headings = headingsAbove(transaction.state, top.changes);
    } else if (stack.push(entry) > DEPTH) stack.shift();
  }

  /** Adds a step that changes nothing here, and whose undoing calls `takeBack`. */
  recordChoice({ doc, selection }: EditorState, takeBack: () => void) {
    const changes = ChangeSet.empty(doc.length);
    const nothing = { spans: [], set: [], places: [], theirs: [], takes: "", striking: [] };
    this.stacks.undo.push({ ...nothing, changes, selection, takeBack });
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
    // If the words were moved, this puts them back where they came from.
    const origin = [...stack, entry].findLast(
      (it) => entry.takes && wordsGiven(it.changes) === entry.takes,
    );
    const halves = otherHalves(stack, entry, state);
    if (isUnsafe(state, entry, !!origin) || halves.some((it) => it.isUnsafe())) {
      if (origin) origin.isHalf = true;
      // Neither half is taken back without the other.
      for (const half of halves) half.entry.isHalf = true;
      // The edit stays, as if a colleague had made it, so that those before it can still be undone.
      mapTop(stack, changes.invertedDesc);
      this.refusedAt = entry.builtOnAt ?? extentOf(changes)[0][0];
      return false;
    }
    if (takeBack) takeBack();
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

/**
 * If an entry only takes words away, or only brings some back, the entries beneath it that do the opposite at
 * that very place. Together they are a replacement that was made with pauses, or with other edits between.
 */
function otherHalves(stack: Entry[], entry: Entry, state: EditorState) {
  const found: { entry: Entry; isUnsafe(): boolean }[] = [];
  if (!entry.takes === !wordsGiven(entry.changes)) return found;
  const beneath = stack.slice(-HALVES_APART);
  const trial = beneath.map((it) => ({ ...it, headings: it.headings && { ...it.headings } }));
  let [undone, [from, to]] = [entry.changes, extentOf(entry.changes)[1]];
  for (let next; (next = trial.pop());) {
    const [half, before, [[start, end]]] = [next, undone, extentOf(next.changes)];
    if (half.changes.length !== before.newLength) break;
    if (!half.changes.empty && start <= to && from <= end) {
      const gives = wordsGiven(half.changes);
      const isOneWord = !/\s/.test(textGiven(half.changes.invert(before.apply(state.doc))));
      const isBeside = end === from || start === to;
      if (!isBeside || (!entry.takes && !half.takes)) break;
      const then = () => state.update({ changes: before, filter: false }).state;
      found.push({
        entry: beneath[trial.length],
        isUnsafe: () => (!!gives || isOneWord) && isUnsafe(then(), half, false),
      });
      if (gives) return found;
      if (!isOneWord) break;
    }
    [from, to] = [half.changes.mapPos(from, -1), half.changes.mapPos(to, 1)];
    undone = undone.compose(half.changes);
    if (half.owed) mapTop(trial, half.owed);
  }
  return entry.takes ? [] : found;
}

/** The stretch from the first of some changes to the last, before and after them. */
function extentOf(changes: ChangeDesc): [before: Place, after: Place] {
  let extent: [Place, Place] | undefined;
  changes.iterChangedRanges((from, to, start, end) => {
    extent = [
      [extent?.[0][0] ?? from, to],
      [extent?.[1][0] ?? start, end],
    ];
  });
  return (
    extent ?? [
      [0, 0],
      [0, 0],
    ]
  );
}

function isUnsafe(state: EditorState, entry: Entry, isMove: boolean): boolean {
  const { changes, spans, takeBack, isCutInto } = entry;
  const hasNothingLeft = changes.empty && !takeBack && (isCutInto || !spans.length);
  const losesTheirChange = isMove && (isCutInto || restyledSince(state, entry.striking).length > 0);
  return (
    hasNothingLeft ||
    losesTheirChange ||
    entry.isHalf ||
    (entry.builtOnAt !== undefined && mayGarble(state, changes, entry.places)) ||
    strandsWords(state.doc, changes, entry.theirs) ||
    haveColumnsChanged(state, changes, entry.headings)
  );
}

/** What some changes delete, without the spaces and breaks, which a paste may add. */
function wordsTaken(changes: ChangeSet, doc: Text): string {
  return wordsGiven(changes.invert(doc));
}

/** The same for what they insert. */
function wordsGiven(changes: ChangeSet): string {
  return textGiven(changes).replace(/\s+/g, "");
}

function textGiven(changes: ChangeSet): string {
  let text = "";
  changes.iterChanges((_from, _to, _start, _end, given) => (text += given.toString()));
  return text;
}

function mapPlaces(places: Place[], changes: ChangeDesc): Place[] {
  const mapped = places.map(([from, to]): Place => [
    changes.mapPos(from, 1),
    changes.mapPos(to, -1),
  ]);
  return mapped.filter(([from, to]) => from < to);
}

function inverseOf({ changes: typed, startState, state }: Transaction): Entry {
  const changes = withHeads(typed, startState.doc);
  const [before, inverse] = [formattingOf(startState), changes.invert(startState.doc)];
  const [set, striking] = [[...state.field(formatted).set], [] as Span[]];
  const overwritten = mapSpans(set, inverse);
  const spans = overwritten.flatMap(({ attribute, from, to }) =>
    before.spans(from, to, [attribute]),
  );
  const after = formattingOf(state);
  changes.iterChangedRanges((from, to, start, end) => {
    for (const span of before.spans(from + 1, to + 1)) spans.push(span);
    for (const span of after.spans(start + 1, end + 1, ["strike"])) striking.push(span);
  });
  // Lines that come or go at the start of a line would otherwise restyle it, as they do when typed.
  typed.iterChangedRanges((from, to, start, end) => {
    const [old, now] = [startState.doc.lineAt(from), state.doc.lineAt(start)];
    if (from > old.from || (to <= old.to && end <= now.to)) return;
    for (const at of [from, to]) spans.push(...before.spans(at, at + 1, ["paragraph"]));
    set.push(...after.spans(start, start + 1, ["paragraph"]));
  });
  const places = placesOf(inverse, state.doc);
  const headings = headingsAbove(state, inverse);
  const [takes, { selection }] = [wordsGiven(changes), startState];
  return { changes: inverse, spans, set, places, headings, selection, theirs: [], takes, striking };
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

function mapTop(stack: Entry[], theirs: ChangeDesc) {
  const top = stack.at(-1);
  if (!top) return;
  const beneath = theirs.mapDesc(top.changes, true);
  const builtOnAt =
    top.builtOnAt ?? top.places.find(([from, to]) => theirs.touchesRange(from, to))?.[0];
  if (builtOnAt !== undefined) top.builtOnAt = theirs.mapPos(builtOnAt, -1);
  top.places = top.places.map(([from, to]) => [theirs.mapPos(from, -1), theirs.mapPos(to, 1)]);
  if (top.headings)
    top.headings.tabs = top.headings.tabs.map((at) =>
      at === null ? at : theirs.mapPos(at, 1, MapMode.TrackAfter),
    );
  const taken: Place[] = [];
  top.changes.iterChangedRanges((from, to) => from < to && taken.push([from, to]));
  // Their words grow as they type on at either end.
  top.theirs = top.theirs.map(([from, to]) => [theirs.mapPos(from, -1), theirs.mapPos(to, 1)]);
  theirs.iterChangedRanges((from, to, start, end) => {
    top.isCutInto ||= from < to && taken.some((it) => from < it[1] && it[0] < to);
    const isKnown = top.theirs.some((it) => it[0] <= start && end <= it[1]);
    if (start < end && !isKnown && taken.some((it) => from <= it[1] && it[0] <= to))
      top.theirs.push([start, end]);
  });
  top.striking = mapSpans(top.striking, theirs);
  top.changes = top.changes.map(theirs);
  top.spans = mapSpans(top.spans, beneath);
  top.set = mapSpans(top.set, theirs);
  top.selection = top.selection.map(beneath);
  top.owed = top.owed?.composeDesc(beneath) ?? beneath;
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
