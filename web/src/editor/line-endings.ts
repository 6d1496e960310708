// A line from Windows ends in a carriage return and a line feed. The cursor treats the two as one, or whatever
// was typed, composed or pasted between them would be parted from the figure that it was added to.

import { EditorState, type Extension, RangeSet, RangeValue } from "@codemirror/state";
import { EditorView } from "@codemirror/view";

const ENDING = new (class extends RangeValue {})();

/** Only those beside the selection, which are all that one key can reach. */
function endingsNearSelection({ state: { doc, selection } }: EditorView) {
  const { from, to } = selection.main;
  const starts = [from - 2, to].filter((at) => at >= 0 && doc.sliceString(at, at + 2) === "\r\n");
  return RangeSet.of(starts.map((at) => ENDING.range(at, at + 2)));
}

const cursorBeforeEnding = EditorState.transactionFilter.of((moved) => {
  const [{ head, empty }, doc] = [moved.newSelection.main, moved.newDoc];
  const isAfter =
    empty && head > 0 && head === doc.lineAt(head).to && doc.sliceString(head - 1, head) === "\r";
  return isAfter ? [moved, { selection: { anchor: head - 1 }, sequential: true }] : moved;
});

export const lineEndings: Extension = [
  EditorView.atomicRanges.of(endingsNearSelection),
  cursorBeforeEnding,
];
