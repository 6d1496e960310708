// Keeps typing, deleting and pasting from removing a picture that was not selected.
//
// A picture is the style of its caption's line, so it would go with the line feed before that.

import { EditorState, type Line, type Transaction, type TransactionSpec } from "@codemirror/state";
import { formatting } from "./commands";
import { styleOf, styleSpan } from "./state";

function hasPicture(state: EditorState, line: Line): boolean {
  return styleOf(state, line).kind === "picture";
}

/** Whether a line is a footnote or a row, whose words must not become a caption. */
function standsApart(state: EditorState, line: Line): boolean {
  return line.length > 0 && ["note", "row"].includes(styleOf(state, line).kind);
}

/**
 * What a range does to a picture at whose caption it ends. Whole lines above a picture leave it out,
 * unless the whole document is selected.
 */
export function pictureAtEnd(state: EditorState, from: number, to: number) {
  const [{ doc, selection }, last] = [state, state.doc.lineAt(to)];
  if (from === to || to !== last.from || !hasPicture(state, last)) return undefined;
  const isAll = selection.main.to - selection.main.from === doc.length;
  return isAll || from !== doc.lineAt(from).from ? "taken" : "left";
}

export const keepingPictures = EditorState.transactionFilter.of((edit) => {
  if (!["input", "delete", "move"].some((it) => edit.isUserEvent(it))) return edit;
  const { startState: state } = edit;
  const isKey = ["delete.forward", "delete.backward"].some((it) => edit.isUserEvent(it));
  let result: Transaction | TransactionSpec[] = edit;
  const keep = (line: Line, at: number, insert = "") => {
    const style = styleSpan(at + insert.length, styleOf(state, line));
    result = [edit, { changes: { from: at, insert }, sequential: true, ...formatting([style]) }];
  };
  edit.changes.iterChanges((from, to, start, end) => {
    const [line, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
    const joins = isKey && state.selection.main.empty && from === line.to && to > from;
    if (joins && hasPicture(state, last) && (line.length || hasPicture(state, line))) result = [];
    else if (joins && hasPicture(state, line) && standsApart(state, last)) result = [];
    else if (joins && hasPicture(state, line)) keep(line, start - line.length);
    else if (pictureAtEnd(state, from, to) === "left") {
      // What was pasted may itself end in a picture with no caption.
      const isFree = !edit.isUserEvent("input") || !hasPicture(edit.state, edit.newDoc.lineAt(end));
      keep(last, end, isFree && edit.newDoc.lineAt(end).from === end ? "" : "\n");
    }
  });
  return result;
});
