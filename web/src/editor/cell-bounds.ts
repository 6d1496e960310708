// Keeps the keys for lines, and an input method, from reaching beyond the words of cells.

import { EditorSelection, type Extension, type StateCommand } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { deletable, type Stretch } from "./bounds";
import { cellsOf } from "./tables";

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

/** What words that are put in place of the selection would replace. */
function replaceable({ state }: EditorView): Stretch[] {
  return state.readOnly ? [state.selection.main] : deletable(state, state.selection.main, " ");
}

function clear(view: EditorView, changes: Stretch[]) {
  view.dispatch({ changes, selection: { anchor: changes[0].from }, userEvent: "delete" });
}

export const cellBounds: Extension = [
  keymap.of([
    { key: "Home", run: toEdge("from", false), shift: toEdge("from", true) },
    { key: "End", run: toEdge("to", false), shift: toEdge("to", true) },
    { mac: "Cmd-ArrowLeft", run: toEdge("from", false), shift: toEdge("from", true) },
    { mac: "Cmd-ArrowRight", run: toEdge("to", false), shift: toEdge("to", true) },
  ]),
  EditorView.domEventObservers({
    // An input method would otherwise begin by having the browser delete the selection in its own way.
    compositionstart(_event, view) {
      const gone = replaceable(view);
      if (gone[0].to < view.state.selection.main.to) clear(view, gone);
    },
    // Cells that are pasted take the place of those that are selected. Mere words go in the first.
    paste({ clipboardData }, view) {
      const [gone, text] = [replaceable(view), clipboardData?.getData("text/plain") ?? ""];
      if (gone.length > 1 && /^[^\t]+$/.test(text)) clear(view, gone);
    },
  }),
];
