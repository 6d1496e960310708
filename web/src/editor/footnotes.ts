// Footnotes. A note's text is a paragraph like any other, so it merges, is searched and is excluded as
// text is. A sign in the body refers to it by a label.

import { EditorState, type Transaction, type TransactionSpec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { EMPHASES, shiftSpans, type Span } from "../format/formatting";
import { styledLines } from "../format/numbering";
import { referenceAt } from "../format/references";
import { NOTE_SIGN, newNoteLabel, spellStyle } from "../format/styles";
import { command, currentLine, formatting } from "./commands";
import { lineReferred } from "./references";
import { formattingOf, numbering, styleOf, styleSpan, wantFormats } from "./state";

/** Where the text of each footnote starts, by its label. */
export function noteStarts(state: EditorState): Map<string, number> {
  const lines = styledLines(state.doc, formattingOf(state)).toReversed();
  return new Map(
    lines.flatMap(([line, style]) =>
      style.kind === "note" ? [[style.label, state.doc.line(line).from]] : [],
    ),
  );
}

/** Adds a reference at the cursor, and goes to its note: before the next one's, or at the end. */
export const insertFootnote = command((state) => {
  if (styleOf(state, currentLine(state)).kind === "note") return;
  const [{ to }, label, starts] = [state.selection.main, newNoteLabel(), noteStarts(state)];
  const later = formattingOf(state).runs.note.between(to + 1, state.doc.length + 1);
  const next = later.map(({ value }) => starts.get(value) ?? 0).find((start) => start > to);
  const end = next ? next - 1 : state.doc.length;
  const start = end + NOTE_SIGN.length + 1;
  return {
    changes: [
      { from: to, insert: NOTE_SIGN },
      { from: end, insert: "\n" },
    ],
    selection: { anchor: start },
    ...formatting([
      { attribute: "note", from: to + 1, to: to + 2, value: label },
      styleSpan(start, { kind: "note", label }),
      ...EMPHASES.map((attribute) => ({ attribute, from: start, to: start + 1, value: "" })),
    ]),
  };
});

/** From a footnote's text, goes back to its reference. */
export const leaveFootnote = command((state) => {
  const style = styleOf(state, currentLine(state));
  const references = formattingOf(state).runs.note.between(1, state.doc.length + 1);
  const own = references.find(({ value }) => spellStyle(style) === `note ${value}`);
  return own && { selection: { anchor: own.to - 1 } };
});

/** A click on a reference goes to its note, or to its clause. */
export const followingReferences = EditorView.domEventHandlers({
  click({ target }, view) {
    if (!(target instanceof Element && target.matches(".reference, .cited"))) return false;
    const [{ state }, slot] = [view, view.posAtDOM(target) + 1];
    const reference = referenceAt(formattingOf(state).at("link", slot));
    const line = reference && lineReferred(state, reference);
    const anchor = line
      ? state.doc.line(line).from
      : noteStarts(state).get(formattingOf(state).at("note", slot));
    if (anchor !== undefined) view.dispatch({ selection: { anchor }, scrollIntoView: true });
    return true;
  },
});

/** The paragraphs of one footnote, from the line feed before them. */
interface Note {
  label: string;
  from: number;
  to: number;
}

/** When references are pasted, dropped or moved, their notes go to their places among the others. */
export const notesInOrder = EditorState.transactionFilter.of((edit) => {
  const labels = insertedLabels(edit);
  const ordering = labels.size ? orderingOf(edit, labels) : undefined;
  return ordering ? [edit, ordering] : edit;
});

function insertedLabels(edit: Transaction): Set<string> {
  const labels = new Set<string>();
  edit.changes.iterChanges((_from, _to, start, end, inserted) => {
    if (!inserted.toString().includes(NOTE_SIGN)) return;
    for (const { value } of formattingOf(edit.state).runs.note.between(start + 1, end + 1))
      if (value) labels.add(value);
  });
  return labels;
}

/** The notes that are referred to, of those that come after all that an edit has changed. */
function notesAfter({ state, changes }: Transaction): Note[] {
  let start = 0;
  changes.iterChangedRanges((_from, _to, _start, end) => (start = end));
  const notes: Note[] = [];
  for (const [number, style] of styledLines(state.doc, formattingOf(state))) {
    const [{ from, to }, last] = [state.doc.line(number), notes.at(-1)];
    if (style.kind !== "note" || from <= start || !numbering(state).notes.has(style.label))
      continue;
    if (last?.label === style.label && last.to === from - 1) last.to = to;
    else notes.push({ label: style.label, from: from - 1, to });
  }
  return notes;
}

/** What moves the notes with some labels, once an edit is made. Every other stays, with its authors. */
function orderingOf(edit: Transaction, labels: Set<string>): TransactionSpec | undefined {
  const [{ state }, notes] = [edit, notesAfter(edit)];
  const numberOf = ({ label }: Note) => numbering(state).notes.get(label)!;
  const settled = notes.filter(({ label }) => !labels.has(label));
  const isInPlace = (note: Note) =>
    settled.every((it) => it.from < note.from === numberOf(it) < numberOf(note));
  const misplaced: Note[] = [];
  for (const note of notes.filter(({ label }) => labels.has(label)))
    (isInPlace(note) ? settled : misplaced).push(note);
  if (!misplaced.length) return;
  settled.sort((one, other) => one.from - other.from);
  misplaced.sort((one, other) => numberOf(one) - numberOf(other));
  const places = misplaced.map(
    (note) => settled.find((it) => numberOf(it) > numberOf(note))?.from ?? settled.at(-1)!.to,
  );
  const changes = state.changes([
    ...misplaced.map(({ from, to }, nth) => ({
      from: places[nth],
      insert: state.sliceDoc(from, to),
    })),
    ...misplaced.map(({ from, to }) => ({ from, to })),
  ]);
  const spans = misplaced.flatMap(({ from, to }, nth): Span[] => {
    const others = misplaced.slice(0, nth);
    const earlier = misplaced.filter((it) => it.to <= places[nth]);
    const start = places[nth] + lengthOf(others) - lengthOf(earlier);
    return shiftSpans(formattingOf(state).spans(from + 1, to + 1), start - from);
  });
  return { changes, effects: wantFormats.of(spans), sequential: true };
}

function lengthOf(notes: Note[]): number {
  return notes.reduce((sum, { from, to }) => sum + to - from, 0);
}
