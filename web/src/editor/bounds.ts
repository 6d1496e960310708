// Keeps typing, deleting and pasting from running together what stands apart: cells, rows and footnotes.
//
// A row is one line with tabs in it. Deleting one of those would put every later figure under another heading.
// A line feed holds the style of the line after it, so deleting one can make body text of a footnote.

import { EditorState, type Line, Transaction } from "@codemirror/state";
import { styleOf, wantFormats } from "./state";
import { cellsOf, rowAt } from "./tables";

export interface Stretch {
  from: number;
  to: number;
}

/** The tabs and line feeds of a text. */
export function breaksIn(text: string): string {
  return text.replace(/[^\t\n]+/g, "");
}

/** What goes of a range in whose place some text is put, which may be empty. */
export function deletable(state: EditorState, { from, to }: Stretch, insert: string): Stretch[] {
  const { doc } = state;
  const [first, last] = [doc.lineAt(from), doc.lineAt(to)];
  if (from === to || (to - from === doc.length && doc.lines > 1)) return [{ from, to }];
  if (from !== first.from || to <= first.to || (to !== last.from && to !== last.to))
    return withinCells(state, from, to) ?? besideNotes(state, from, to, insert);

  const end = to - Number(to === last.from);
  if (insert && !insert.includes("\t") && isPartOfTable(state, first, doc.lineAt(end)))
    return cellsBetween(state, from, end).flat();
  // Words that take the place of whole lines stay apart from the next.
  if (insert) return [{ from, to: insert.endsWith("\n") ? to : end }];
  if (end < to || !cellsOf(state, first)) return [{ from, to }];
  // Whole rows leave no blank line in their table.
  return [from ? { from: from - 1, to } : { from, to: to + 1 }];
}

/** Whether some lines are all rows, and their table has others. */
function isPartOfTable(state: EditorState, first: Line, last: Line): boolean {
  const hasOthers = rowAt(state, first.number - 1) ?? rowAt(state, last.number + 1);
  return !!hasOthers && cellsBetween(state, first.from, last.to).every((cells) => cells.length);
}

/** For each line of a range, what it covers of each cell. */
function cellsBetween(state: EditorState, from: number, to: number): Stretch[][] {
  const [first, last] = [from, to].map((it) => state.doc.lineAt(it).number);
  return Array.from({ length: last - first + 1 }, (_, index) =>
    (rowAt(state, first + index) ?? [])
      .map((cell) => ({ from: Math.max(from, cell.from), to: Math.min(to, cell.to) }))
      .filter((cell) => cell.from <= cell.to),
  );
}

/** What to delete of a range that cuts through a row: only words there, and all else that it covers. */
function withinCells(state: EditorState, from: number, to: number): Stretch[] | undefined {
  const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  if (from === first.to && to === last.to) return;
  if (!cellsOf(state, first) && !cellsOf(state, last)) return;
  const lines = cellsBetween(state, from, to);
  if (lines.every((cells) => cells.length)) return lines.flat();
  // The selection leaves the table. The rows at its ends stay rows, and what lies between them goes.
  const [head, tail] = [lines[0], lines.at(-1)!];
  const between = { from: head.length ? first.to : from, to: last.from - 1 };
  return [...head, between, ...(tail.length ? tail : [{ from: last.from, to }])];
}

/** Spares the line feed that parts what is left of a footnote from the body, or from another footnote. */
function besideNotes(state: EditorState, from: number, to: number, insert: string): Stretch[] {
  const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  const [one, other] = [first, last]
    .map((line) => styleOf(state, line))
    .map((style) => style.kind === "note" && style.label);
  if (one === other || to === last.to || (from === first.from && !insert)) return [{ from, to }];
  return [
    { from, to: last.from - 1 },
    { from: last.from, to },
  ];
}

/** Whether putting some text in place of a range would split a row, or run a cell or a footnote into other words. */
export function crossesBounds(state: EditorState, { from, to }: Stretch, insert: string): boolean {
  if (breaksIn(state.sliceDoc(from, to)) === breaksIn(insert)) return false;
  const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  const endsLine = /^(\n|$)/.test(insert + state.sliceDoc(to, to + 1));
  const startsLine = /(^|\n)$/.test(state.sliceDoc(Math.max(0, from - 1), from) + insert);
  const sparesFirst = from === first.to ? endsLine : from === first.from && to > first.to;
  const sparesLast = to === last.from ? startsLine : to === last.to && from < last.from;
  return (
    (!sparesFirst && !!cellsOf(state, first)) ||
    (!sparesLast && !!cellsOf(state, last)) ||
    (!insert.includes("\n") && besideNotes(state, from, to, insert).length > 1)
  );
}

/** Holds every key to those bounds, and every paste that CodeMirror carries out. */
export const keepingBounds = EditorState.transactionFilter.of((typed) => {
  const userEvent = typed.annotation(Transaction.userEvent) ?? "";
  const { startState: state, effects, scrollIntoView } = typed;
  // A command that styles what it adds has seen to this itself.
  if (effects.some((it) => it.is(wantFormats))) return typed;
  const isPlainPaste = userEvent === "input.paste";
  const isKey = /^(delete|input$|input\.type|move\.character)/.test(userEvent);
  const made: (Stretch & { insert: string })[] = [];
  if (isKey || isPlainPaste)
    typed.changes.iterChanges((from, to, _start, _end, text) =>
      made.push({ from, to, insert: text.toString() }),
    );
  if (made.length !== 1) return typed;
  const [{ main }, [{ insert, ...range }]] = [state.selection, made];
  let gone = deletable(state, range, insert);
  if (main.empty && userEvent !== "delete.cut" && !isPlainPaste) {
    if (insert) return crossesBounds(state, range, insert) ? [] : typed;
    const cell = cellsOf(state, state.doc.lineAt(main.head))?.find(({ to }) => main.head <= to);
    if (cell) gone = [{ from: Math.max(cell.from, range.from), to: Math.min(cell.to, range.to) }];
    if (!breaksIn(state.sliceDoc(range.from, range.to))) return typed;
  }
  const [{ from, to }] = gone;
  if (from === range.from && to === range.to) return typed;
  const [changes, anchor] = [[{ from, to, insert }, ...gone.slice(1)], from + insert.length];
  return { changes, selection: { anchor }, effects, scrollIntoView, userEvent };
});
