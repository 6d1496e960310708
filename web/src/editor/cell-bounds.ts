// Keeps the keys for lines, and typing over a selection, from reaching beyond the words of cells.
//
// A row is one line with tabs in it. Deleting one of those would put every later figure under another heading.

import {
  type ChangeSpec,
  EditorSelection,
  EditorState,
  type Extension,
  type Line,
  type StateCommand,
  Transaction,
} from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { cellsOf } from "./tables";

interface Stretch {
  from: number;
  to: number;
}

function toEdge(edge: keyof Stretch, isSelecting: boolean): StateCommand {
  return ({ state, dispatch }) => {
    const { anchor, head } = state.selection.main;
    const at = cellsOf(state, state.doc.lineAt(head))?.find(({ to }) => head <= to)?.[edge];
    if (at === undefined) return false;
    const selection = EditorSelection.single(isSelecting ? anchor : at, at);
    dispatch(state.update({ selection, scrollIntoView: true, userEvent: "select" }));
    return true;
  };
}

/** What to delete of a range that cuts through a row: only words there, and all else that it covers. */
export function withinCells(state: EditorState, { from, to }: Stretch): Stretch[] | undefined {
  const { doc } = state;
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  const cellsIn = (line: Line) =>
    (cellsOf(state, line) ?? [])
      .map((cell) => ({ from: Math.max(from, cell.from), to: Math.min(to, cell.to) }))
      .filter((cell) => cell.from <= cell.to);
  if (first.number === last.number) return cellsIn(first).length > 1 ? cellsIn(first) : undefined;
  const areWholeLines =
    from === first.from ? to === last.from || to === last.to : from === first.to && to === last.to;
  const [head, tail] = [cellsIn(first), cellsIn(last)];
  if (areWholeLines || (!head.length && !tail.length)) return;
  const between = Array.from({ length: last.number - first.number - 1 }, (_, index) =>
    cellsIn(doc.line(first.number + 1 + index)),
  );
  if ([head, ...between, tail].every((cells) => cells.length))
    return [head, ...between, tail].flat();
  // The selection leaves the table. The rows at its ends stay rows, and what lies between them goes.
  const rest = { from: head.length ? first.to : from, to: tail.length ? last.from - 1 : to };
  if (!tail.length) rest.from += 1;
  return [...head, rest, ...tail];
}

const clearingCells = EditorState.transactionFilter.of((typed) => {
  const userEvent = typed.annotation(Transaction.userEvent) ?? "";
  const { startState: state, effects, scrollIntoView } = typed;
  const { main } = state.selection;
  if (main.empty || !/^(delete|input$|input\.type)/.test(userEvent)) return typed;
  const cleared = withinCells(state, main);
  if (!cleared || !typed.docChanged) return typed;
  const changes: ChangeSpec[] = [...cleared];
  let anchor = main.from;
  typed.changes.iterChanges((_from, _to, _start, _end, insert) => {
    changes.unshift({ from: main.from, insert });
    anchor += insert.length;
  });
  return { changes, selection: { anchor }, effects, scrollIntoView, userEvent };
});

function clearSelectedCells(view: EditorView) {
  const { state } = view;
  if (!state.readOnly && withinCells(state, state.selection.main))
    view.dispatch(state.replaceSelection(""), { userEvent: "delete" });
}

export const cellBounds: Extension = [
  keymap.of([
    { key: "Home", run: toEdge("from", false), shift: toEdge("from", true) },
    { key: "End", run: toEdge("to", false), shift: toEdge("to", true) },
    { mac: "Cmd-ArrowLeft", run: toEdge("from", false), shift: toEdge("from", true) },
    { mac: "Cmd-ArrowRight", run: toEdge("to", false), shift: toEdge("to", true) },
  ]),
  clearingCells,
  EditorView.domEventObservers({
    // An input method would otherwise begin by having the browser delete the selection in its own way.
    compositionstart: (_event, view) => clearSelectedCells(view),
    // Cells that are pasted take the place of those that are selected. Mere words go in the first.
    paste({ clipboardData }, view) {
      if (/^[^\t]+$/.test(clipboardData?.getData("text/plain") ?? "")) clearSelectedCells(view);
    },
  }),
];
