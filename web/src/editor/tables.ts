// Tables. A row is a paragraph whose cells are parted by tabs, and a table is some rows together, so
// whatever is merged or excluded, what is left is still a table.

import type { EditorState, Line, StateCommand, TransactionSpec } from "@codemirror/state";
import { MOST_CELLS, PLAIN, type Style } from "../format/styles";
import { command, currentLine, formatting, isVacant } from "./commands";
import { styleOf, styleSpan } from "./state";

const ROW: Style = { kind: "row" };
/** A row is drawn whole, so a longer one is shown as a plain paragraph, or it could freeze the page. */
const LONGEST_ROW_UNITS = 200_000;
const NEW_TABLE = { rows: 3, cells: 3 };

interface Cell {
  from: number;
  to: number;
}

/** Where the cursor is in a table. */
interface Place {
  line: Line;
  cells: Cell[];
  column: number;
}

/** The cells of a line, if it is a row. */
export function cellsOf(state: EditorState, line: Line): Cell[] | undefined {
  if (styleOf(state, line).kind !== "row" || line.length > LONGEST_ROW_UNITS) return;
  let from = line.from;
  const texts = line.text.split("\t", MOST_CELLS + 1);
  const cells = texts.map(({ length }) => ({ from, to: (from += length + 1) - 1 }));
  return cells.length <= MOST_CELLS ? cells : undefined;
}

export function rowAt(state: EditorState, number: number): Cell[] | undefined {
  return number >= 1 && number <= state.doc.lines
    ? cellsOf(state, state.doc.line(number))
    : undefined;
}

function inTable(plan: (state: EditorState, place: Place) => TransactionSpec | undefined) {
  return command((state) => {
    const line = currentLine(state);
    const cells = cellsOf(state, line);
    const column = cells?.findIndex(({ to }) => state.selection.main.from <= to) ?? 0;
    return cells && plan(state, { line, cells, column });
  });
}

function emptyRow(cells: number): string {
  return "\t".repeat(cells - 1);
}

/** Puts a table after the current paragraph, or in its place if it is vacant and parts it from no other table. */
export const insertTable = command((state) => {
  const [line, row] = [currentLine(state), emptyRow(NEW_TABLE.cells)];
  const opening = isVacant(state, line) && !rowAt(state, line.number - 1) ? "" : "\n";
  const starts = Array.from(
    { length: NEW_TABLE.rows + 1 },
    (_, index) => line.to + opening.length + index * (row.length + 1),
  );
  return {
    changes: { from: line.to, insert: opening + `${row}\n`.repeat(NEW_TABLE.rows) },
    selection: { anchor: starts[0] },
    ...formatting(
      starts.map((start, index) => styleSpan(start, index < NEW_TABLE.rows ? ROW : PLAIN)),
    ),
  };
});

/** Adds an empty row, and goes to one of its cells. */
function rowBelow({ line, cells }: Place, column = 0): TransactionSpec {
  const changes = { from: line.to, insert: `\n${emptyRow(cells.length)}` };
  return { changes, selection: { anchor: line.to + 1 + column } };
}

export const addRow = inTable((_state, place) => rowBelow(place));

export const deleteRow = inTable(({ doc }, { line }) => {
  if (line.number > 1) return { changes: { from: line.from - 1, to: line.to } };
  const changes = { from: 0, to: Math.min(doc.length, line.to + 1) };
  return doc.lines > 1 ? { changes } : { changes, ...formatting([styleSpan(0, PLAIN)]) };
});

/** Every row of the table that a line is in. */
function rowsAround(state: EditorState, line: Line): Cell[][] {
  let number = line.number;
  while (rowAt(state, number - 1)) number--;
  const rows = [];
  for (let row; (row = rowAt(state, number)); number++) rows.push(row);
  return rows;
}

export const addColumn = inTable((state, { line, column }) => {
  const rows = rowsAround(state, line).filter(({ length }) => length < MOST_CELLS);
  return { changes: rows.map((row) => ({ from: (row[column] ?? row.at(-1)).to, insert: "\t" })) };
});

export const deleteColumn = inTable((state, { line, column }) => {
  const rows = rowsAround(state, line).filter(({ length }) => length > column);
  const withItsTab = (row: Cell[]) =>
    column
      ? { from: row[column].from - 1, to: row[column].to }
      : { from: row[0].from, to: row[1]?.from ?? row[0].to };
  return { changes: rows.map(withItsTab) };
});

/** Selects the next cell or the one before. After the last cell it adds a row. */
export function moveByCell(by: 1 | -1): StateCommand {
  return inTable((state, place) => {
    const { line, cells, column } = place;
    const cell = cells[column + by] ?? rowAt(state, line.number + by)?.at(by > 0 ? 0 : -1);
    if (cell) return { selection: { anchor: cell.from, head: cell.to } };
    return by > 0 ? rowBelow(place) : undefined;
  });
}

/** Goes to the cell below, adding a row if need be. An empty last row ends the table. */
export const enterCell = inTable((state, place) => {
  const { line, column } = place;
  const below = rowAt(state, line.number + 1);
  if (below) return { selection: { anchor: (below[column] ?? below.at(-1)).to } };
  if (line.text.trim()) return rowBelow(place, column);
  return {
    changes: { from: line.from, to: line.to },
    ...formatting([styleSpan(line.from, PLAIN)]),
  };
});

/** Backspace at the start of an empty row removes it. */
export const deleteEmptyRow: StateCommand = (target) => {
  const [{ from, empty }, line] = [target.state.selection.main, currentLine(target.state)];
  return empty && from === line.from && !line.text.trim() && deleteRow(target);
};
