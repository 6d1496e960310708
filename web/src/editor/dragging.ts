// Text that is dragged within a document. It goes in as a paste would, with all of its formatting.

import type { EditorState, TransactionSpec } from "@codemirror/state";
import { type RichText, shiftSpans } from "../format/formatting";
import { styledLines } from "../format/numbering";
import { deletable } from "./bounds";
import { insertion } from "./insertion";
import { anchorsOutside } from "./references";
import { formattingOf, numbering, styleSpan } from "./state";

/** One change that moves or copies the selection to a place outside it, and what the user should be told. */
export function dragging(state: EditorState, at: number, isCopy: boolean) {
  const { from, to } = state.selection.main;
  const removal: TransactionSpec = {
    changes: isCopy ? [] : deletable(state, { from, to }, ""),
  };
  const removed = state.update({ ...removal, filter: false });
  const place = removed.changes.mapPos(at);
  const { spec, cautions } = insertion(removed.state, place, place, selected(state, isCopy));
  const head = spec.selection.anchor;
  const anchor = head - (removed.state.changes(spec.changes).newLength - removed.newDoc.length);
  const arrival = { ...spec, selection: { anchor, head }, sequential: true };
  const transaction = state.update(removal, { ...arrival, userEvent: "move.drop" });
  const numbers = numbersIn(state);
  if (numbers && numbers !== numbersIn(transaction.state))
    cautions.push("The numbers of the items in it have changed.");
  return { transaction, cautions };
}

function selected(state: EditorState, isCopy: boolean): RichText {
  const [{ from, to }, formatting] = [state.selection.main, formattingOf(state)];
  const staying = anchorsOutside(state, { from, to: isCopy ? from : to });
  const spans = formatting
    .spans(from + 1, to + 1)
    .filter(
      (it) => it.attribute !== "paragraph" && !(it.attribute === "anchor" && staying.has(it.value)),
    );
  for (const [number, style] of styledLines(state.doc, formatting)) {
    if (!isTaken(state, number)) continue;
    // Part of an item counts on in its list, whose start stays with the rest.
    const line = state.doc.line(number);
    const isPart = style.kind === "number" && to < line.to;
    spans.push(styleSpan(line.from, isPart ? { ...style, start: "+" } : style));
  }
  return { text: state.sliceDoc(from, to), spans: shiftSpans(spans, -from) };
}

/** Whether a paragraph's style goes with the selection. That of the first does only if all its words do. */
function isTaken({ doc, selection }: EditorState, number: number): boolean {
  const [{ from, to }, line] = [selection.main, doc.line(number)];
  return line.from < to && (line.from > from || (line.from === from && line.to <= to));
}

function numbersIn(state: EditorState): string {
  const taken = [...numbering(state).items].filter(([line]) => isTaken(state, line));
  return taken.map(([, number]) => number).join();
}
