// Has CodeMirror draw every row of a table whole.
//
// It leaves out the parts of a long line that it reckons to be off screen, as if the line were one
// column of text. A row's cells stand side by side, so it would hide words that are in view, and read
// typing back from a page that does not match the text. No setting turns that off for some lines.

import type { EditorState } from "@codemirror/state";
import { type EditorView, ViewPlugin } from "@codemirror/view";
import { cellsOf } from "./tables";

interface Gap {
  from: number;
}

/** The private part of CodeMirror that this relies on. The tests of long rows fail if it changes. */
interface ViewState {
  state: EditorState;
  ensureLineGaps(current: Gap[], view?: EditorView): Gap[];
  updateLineGaps(gaps: Gap[]): void;
  computeVisibleRanges(): void;
}

export const wholeRows = ViewPlugin.define((view) => {
  const { viewState } = view as unknown as { viewState: ViewState };
  const findGaps = viewState.ensureLineGaps.bind(viewState);
  const isInRow = ({ from }: Gap) => cellsOf(viewState.state, viewState.state.doc.lineAt(from));
  viewState.ensureLineGaps = (...given) => findGaps(...given).filter((gap) => !isInRow(gap));
  viewState.updateLineGaps(viewState.ensureLineGaps([]));
  viewState.computeVisibleRanges();
  return {};
});
