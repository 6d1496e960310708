// The word that an input method is working on. The browser holds it as a range of one node of text. If
// anything else in that node changes, it lets go, and the input method then types the whole word again.

import type { ChangeSet } from "@codemirror/state";
import { type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";

class Composition {
  from = 0;
  to = 0;

  update({ changes }: ViewUpdate) {
    this.from = changes.mapPos(this.from, -1);
    this.to = changes.mapPos(this.to, 1);
  }
}

export const composition = ViewPlugin.fromClass(Composition, {
  eventObservers: {
    compositionstart(_event, { state }) {
      this.from = state.selection.main.from;
      this.to = state.selection.main.to;
    },
  },
});

/** A node lies within a line. Only words that are put before the whole line are sure to get another. */
export function disturbsComposition(view: EditorView, changes: ChangeSet): boolean {
  const word = view.plugin(composition);
  if (!word || !view.compositionStarted) return false;
  const [{ from: start }, { to: end }] = [word.from, word.to].map((it) =>
    view.state.doc.lineAt(it),
  );
  let disturbs = false;
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const isBeforeLine = from === to && to === start && start < word.from && inserted.lines === 1;
    disturbs ||= from <= end && to >= start && !isBeforeLine;
  });
  return disturbs;
}
