// Footnotes. A note's text is a paragraph like any other, so it merges, is searched and is excluded as
// text is. A sign in the body refers to it by a label.

import type { EditorState } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { styledLines } from "../format/numbering";
import { NOTE_SIGN, newNoteLabel, spellStyle } from "../format/styles";
import { command, currentLine, formatting } from "./commands";
import { formattingOf, styleOf, styleSpan } from "./state";

/** Where the text of each footnote starts, by its label. */
function noteStarts(state: EditorState): Map<string, number> {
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

/** A click on a reference goes to its note. */
export const followingReferences = EditorView.domEventHandlers({
  click({ target }, view) {
    if (!(target instanceof Element && target.matches(".reference"))) return false;
    const label = formattingOf(view.state).at("note", view.posAtDOM(target) + 1);
    const anchor = noteStarts(view.state).get(label);
    if (anchor !== undefined) view.dispatch({ selection: { anchor }, scrollIntoView: true });
    return true;
  },
});
