// Finding a place in a table from a point on screen, for the mouse and the arrow keys.
//
// CodeMirror takes a line to be one column of text, but the cells of a row wrap side by side.

import { EditorSelection, EditorState, type Extension } from "@codemirror/state";
import { type Command, EditorView, keymap } from "@codemirror/view";
import { cellsOf } from "./tables";

interface Point {
  x: number;
  y: number;
}

/** The position nearest to a point, if that is in a row. */
function positionInRow(view: EditorView, { x, y }: Point): number | undefined {
  const line = view.state.doc.lineAt(view.lineBlockAtHeight(y - view.documentTop).from);
  const cells = cellsOf(view.state, line);
  const { node } = view.domAtPos(line.from);
  const row = (node instanceof Element ? node : node.parentElement)?.closest(".row");
  if (!cells || !row) return;

  const { left, width } = row.getBoundingClientRect();
  const column = clamp(Math.floor(((x - left) / width) * cells.length), 0, cells.length - 1);
  const { from, to } = cells[column];
  const box = row.querySelectorAll(".cell")[column]?.getBoundingClientRect();
  const caret =
    box &&
    document.caretPositionFromPoint(
      clamp(x, box.left + 1, box.right - 1),
      clamp(y, box.top + 1, box.bottom - 1),
    );
  if (!caret || !row.contains(caret.offsetNode)) return to;
  return clamp(view.posAtDOM(caret.offsetNode, caret.offset), from, to);
}

/** Moves up or down a line of a cell, and from its last line to the cell or paragraph beyond. */
function moveVertically(by: 1 | -1): Command {
  return (view) => {
    const { main } = view.state.selection;
    const line = view.state.doc.lineAt(main.head);
    const cell = cellsOf(view.state, line)?.find(({ to }) => main.head <= to);
    const caret = view.coordsAtPos(main.head, cell?.from === main.head ? 1 : -1);
    if (!main.empty || !caret) return false;
    const { from, to } = cell ?? line;
    const edge = by > 0 ? view.coordsAtPos(to, -1) : view.coordsAtPos(from, 1);
    const step = view.defaultLineHeight;
    const isOnLastLine = from === to || !edge || Math.abs(edge.top - caret.top) < step / 2;
    if (!cell && !isOnLastLine) return false;

    const block = view.lineBlockAt(line.from);
    const beyond = view.documentTop + (by > 0 ? block.bottom + step / 2 : block.top - step / 2);
    const point = { x: caret.left + 1, y: isOnLastLine ? beyond : caret.top + (by + 0.4) * step };
    const anchor = positionInRow(view, point) ?? (cell && view.posAtCoords(point, false));
    if (anchor !== undefined) view.dispatch({ selection: { anchor }, scrollIntoView: true });
    return anchor !== undefined;
  };
}

/** A cursor at the end of a cell must lean back, or it would be drawn at the cell's far edge. */
const leaningIntoCells = EditorState.transactionFilter.of((transaction) => {
  const { startState: state, selection, docChanged } = transaction;
  if (docChanged || !selection?.main.empty || selection.main.assoc < 0) return transaction;
  const { head } = selection.main;
  const isAtEnd = cellsOf(state, state.doc.lineAt(head))?.some(
    ({ from, to }) => from < to && to === head,
  );
  const leaning = EditorSelection.create([EditorSelection.cursor(head, -1)]);
  return isAtEnd ? [transaction, { selection: leaning }] : transaction;
});

export const pointingInTables: Extension = [
  leaningIntoCells,
  keymap.of([
    { key: "ArrowDown", run: moveVertically(1) },
    { key: "ArrowUp", run: moveVertically(-1) },
  ]),
  EditorView.mouseSelectionStyle.of((view, pressed) => {
    const start = positionInRow(view, pressed);
    if (start === undefined || pressed.button) return null;
    let anchor = pressed.shiftKey ? view.state.selection.main.anchor : start;
    return {
      update: ({ changes }) => void (anchor = changes.mapPos(anchor)),
      get(moved) {
        const { state } = view;
        const head = positionInRow(view, moved) ?? view.posAtCoords(moved, false);
        const cell = cellsOf(state, state.doc.lineAt(head))?.find(({ to }) => head <= to);
        const whole = pressed.detail === 2 ? state.wordAt(head) : pressed.detail > 2 && cell;
        return whole
          ? EditorSelection.single(whole.from, whole.to)
          : EditorSelection.single(anchor, head);
      },
    };
  }),
];

function clamp(value: number, least: number, most: number): number {
  return Math.max(least, Math.min(most, value));
}
