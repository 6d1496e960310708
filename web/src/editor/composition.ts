// The word that an input method is working on. If the text beside it changes, the browser lets go of
// it, and the input method then types the whole word again.

import type { ChangeDesc } from "@codemirror/state";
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

export function disturbsComposition(view: EditorView, changes: ChangeDesc): boolean {
  const word = view.plugin(composition);
  return !!word && view.compositionStarted && !!changes.touchesRange(word.from, word.to);
}
