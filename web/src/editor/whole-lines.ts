// Has a deletion of whole lines take the line feed before them, and not the one after.
//
// The text is the same either way, but a paragraph's style is on the line feed before it. If that stayed
// and were restyled for the next paragraph, a colleague's change to either could get the other's style.

import { type ChangeSpec, EditorState, Transaction } from "@codemirror/state";
import { formattingOf } from "./state";

export const wholeLines = EditorState.transactionFilter.of((typed) => {
  const { startState: state, effects, scrollIntoView } = typed;
  const changes: ChangeSpec[] = [];
  let [isMoved, done] = [false, 0];
  typed.changes.iterChanges((from, to, _start, _end, insert) => {
    const back = Number(!insert.length && from > done && areStyledLines(state, from, to));
    changes.push({ from: from - back, to: to - back, insert });
    [isMoved, done] = [isMoved || back > 0, to];
  });
  if (!isMoved) return typed;
  const userEvent = typed.annotation(Transaction.userEvent);
  return { changes, selection: typed.newSelection, effects, scrollIntoView, userEvent };
});

/** Whether a range is of whole lines with their endings, and the first of them or the next has a style. */
function areStyledLines(state: EditorState, from: number, to: number): boolean {
  const [before, after] = [from, to].map((it) => state.doc.lineAt(it - 1));
  // Between two blank lines, the deletion that results would be read as that of the upper one.
  if (before.to !== from - 1 || after.to !== to - 1 || (!before.length && !after.length))
    return false;
  return [from, to].some((start) => formattingOf(state).at("paragraph", start));
}
