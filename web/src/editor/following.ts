// A cursor goes with its words when a colleague moves them, so that what is being typed there stays whole.

import {
  type ChangeSet,
  EditorSelection,
  type EditorState,
  type Transaction,
} from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { FEWEST_MOVED_UNITS } from "../text/moves";

/** So many of the colleagues' latest insertions are searched, since a paste can come before its cut. */
const INSERTIONS = 8;
/** Whoever types again within this time is going on with the same words. */
const PAUSE_MS = 5000;

interface Stretch {
  from: number;
  to: number;
}

/** The words that a colleague has cut from around the selection, and where that was in them. */
interface Cut {
  words: string;
  anchor: number;
  head: number;
  isWholeLine: boolean;
  /** What has been typed since, on a line of its own. */
  aside?: Stretch;
}

export class Follower {
  private cut?: Cut;
  private insertions: Stretch[] = [];
  private typedAtMs = -Infinity;

  /** Takes in a colleague's changes. If they complete a move, this is where the selection goes. */
  follow(state: EditorState, changes: ChangeSet): EditorSelection | undefined {
    const doc = changes.apply(state.doc);
    this.map(changes);
    changes.iterChangedRanges((_from, _to, from, to) => {
      if (to - from >= FEWEST_MOVED_UNITS) this.insertions.unshift({ from, to });
    });
    this.insertions.splice(INSERTIONS);
    const cut = (this.cut = cutAround(state, changes) ?? this.cut);
    if (!cut || cut.words.length < FEWEST_MOVED_UNITS) return;
    for (const { from, to } of this.insertions) {
      const offset = placeIn(doc.sliceString(from, to), cut.words);
      if (offset >= 0)
        return EditorSelection.single(from + offset + cut.anchor, from + offset + cut.head);
    }
  }

  /** Once the selection has followed, brings along whatever was typed between the cut and the paste. */
  arrive(view: EditorView) {
    const { state } = view;
    const aside = this.cut?.aside;
    this.cut = undefined;
    if (!aside || state.readOnly) return;
    // A colleague may have deleted it, or run it into another line.
    const own = state.doc.lineAt(aside.from);
    if (!own.length || own.from !== aside.from || own.to !== aside.to) return;
    const insert = own.text;
    const { from, to } = state.selection.main;
    const line =
      aside.to < state.doc.length
        ? { from: aside.from, to: aside.to + 1 }
        : { from: aside.from - 1, to: aside.to };
    const changes = state.changes([{ from, to, insert }, line]);
    const anchor = changes.mapPos(from, -1) + insert.length;
    view.dispatch({
      changes,
      selection: { anchor },
      scrollIntoView: true,
      userEvent: "input.type",
    });
  }

  /** Types for someone whose line has just been cut from under them, so that their words join no other line. */
  typeAside(view: EditorView, text: string): boolean {
    const { state } = view;
    const { head, empty } = state.selection.main;
    const { cut } = this;
    const isGoingOn = performance.now() - this.typedAtMs < PAUSE_MS;
    if (!cut?.isWholeLine || cut.aside || !isGoingOn || !empty || view.composing) return false;
    const line = state.doc.lineAt(head);
    if (!line.length || (head > line.from && head < line.to)) return false;
    const [insert, from] = head === line.to ? [`\n${text}`, head + 1] : [`${text}\n`, head];
    const to = from + text.length;
    const typed = state.update({
      changes: { from: head, insert },
      selection: { anchor: to },
      userEvent: "input.type",
    });
    // The rules of editing allow no such line in a table.
    if (typed.newDoc.length !== state.doc.length + insert.length) return false;
    view.dispatch(typed);
    this.cut = { ...cut, aside: { from, to } };
    return true;
  }

  /** Takes in what the user does. Anything but typing on aside means that they have left the words that were cut. */
  record({ changes, docChanged, selection, state }: Transaction) {
    if (docChanged) {
      this.typedAtMs = performance.now();
      this.map(changes);
    }
    const { from, to } = state.doc.lineAt(state.selection.main.head);
    const isAside = this.cut?.aside?.from === from && this.cut.aside.to === to;
    if ((docChanged || selection) && !isAside) this.cut = undefined;
  }

  private map(changes: ChangeSet) {
    this.insertions = this.insertions
      .map(({ from, to }) => ({ from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) }))
      .filter(({ from, to }) => from < to);
    const aside = this.cut?.aside;
    if (!aside) return;
    // It stays one line, whatever is pasted beside it.
    let grows = false;
    changes.iterChanges(
      (from, _to, _from, _end, text) => (grows ||= from === aside.to && text.lines === 1),
    );
    this.cut!.aside = {
      from: changes.mapPos(aside.from, 1),
      to: changes.mapPos(aside.to, grows ? 1 : -1),
    };
  }
}

/** Where an insertion has some words as a paste of them would, and not within a longer line. -1 if nowhere. */
function placeIn(inserted: string, words: string): number {
  for (let at = inserted.indexOf(words); at >= 0; at = inserted.indexOf(words, at + 1)) {
    const before = inserted.slice(inserted.lastIndexOf("\n", at) + 1, at);
    const [after] = inserted.slice(at + words.length).split("\n", 1);
    if (!(before + after).trim()) return at;
  }
  return -1;
}

/** What some changes cut from the selection's line, if that has the selection in it. */
function cutAround({ doc, selection }: EditorState, changes: ChangeSet): Cut | undefined {
  const { from: start, to: end, anchor, head } = selection.main;
  const line = doc.lineAt(start);
  let cut: Cut | undefined;
  changes.iterChangedRanges((first, last) => {
    const [from, to] = [Math.max(first, line.from), Math.min(last, line.to)];
    const isWholeLine = from === line.from && to === line.to;
    const isWithin = isWholeLine ? end <= to : from < start && end < to;
    if (!isWithin || to - from < (isWholeLine ? 1 : FEWEST_MOVED_UNITS)) return;
    // A short line is known only by the lines that were cut with it.
    const all = to - from < FEWEST_MOVED_UNITS ? doc.sliceString(first, last) : undefined;
    const origin = all ? first + Number(all.startsWith("\n")) : from;
    cut = {
      words: all?.replace(/^\n|\n$/g, "") ?? doc.sliceString(from, to),
      anchor: anchor - origin,
      head: head - origin,
      isWholeLine,
    };
  }, true);
  return cut;
}
