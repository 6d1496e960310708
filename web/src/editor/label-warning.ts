// Says so when an edit puts typed clause numbers out of order.

import { type EditorState, type Extension, Transaction } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { describeStrayLabels, OPENING_CHARS, strayLabels } from "../format/fixed-labels";
import { numberingOf } from "../format/numbering";
import { formattingOf, styleOf } from "./state";

/** The whole text is read, so that waits for a pause. A cut and its paste then count as one move. */
const PAUSE_MS = 700;

export function labelWarning(tell: (warning: string) => void): Extension {
  let [before, timer]: [EditorState?, ReturnType<typeof setTimeout>?] = [];
  return EditorView.updateListener.of(({ view, state, startState, transactions }) => {
    const isOwn = transactions.some((it) => it.docChanged && it.annotation(Transaction.userEvent));
    const isMove = transactions.some(
      (it) => it.isUserEvent("move") || it.isUserEvent("input.paste"),
    );
    if (!isOwn || !(isMove || state.doc.lines !== startState.doc.lines)) return;
    before ??= startState;
    clearTimeout(timer);
    timer = setTimeout(() => {
      const [stray, earlier] = [view.dom.isConnected ? strayIn(view.state) : [], before!];
      before = undefined;
      const known = new Set(stray.length ? strayIn(earlier) : []);
      if (stray.some((it) => !known.has(it))) describeStrayLabels(stray).forEach(tell);
    }, PAUSE_MS);
  });
}

function strayIn(state: EditorState): string[] {
  const { clauses } = numberingOf(state.doc, formattingOf(state));
  const openings = [];
  let [number, from] = [1, 0];
  for (const text of state.doc.iterLines()) {
    if (clauses.has(number) || /^\d/.test(text)) {
      const style = styleOf(state, state.doc.lineAt(from));
      openings.push({ style, clause: clauses.get(number), text: text.slice(0, OPENING_CHARS) });
    }
    [number, from] = [number + 1, from + text.length + 1];
  }
  return strayLabels(openings);
}
