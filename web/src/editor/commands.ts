// Writing Markdown for someone who does not know it.

import { insertNewline } from "@codemirror/commands";
import { EditorSelection, type StateCommand } from "@codemirror/state";

const LINE_MARK = /^(#{1,6} |> |[-*+] |\d+\. )?/;
const ITEM = /^( *)(?:([-*+] )|(\d+)\. )/;

/** Puts `mark` on both sides of the selection, or takes it away if it is there. */
function toggleMark(mark: string): StateCommand {
  return ({ state, dispatch }) => {
    if (state.readOnly) return false;
    const size = mark.length;
    const toggled = state.changeByRange(({ from, to }) => {
      const isMarked =
        from >= size &&
        state.sliceDoc(from - size, from) === mark &&
        state.sliceDoc(to, to + size) === mark;
      const shift = isMarked ? -size : size;
      const changes = isMarked
        ? [
            { from: from - size, to: from },
            { from: to, to: to + size },
          ]
        : [
            { from, insert: mark },
            { from: to, insert: mark },
          ];
      return { changes, range: EditorSelection.range(from + shift, to + shift) };
    });
    dispatch(state.update(toggled, { userEvent: "input" }));
    return true;
  };
}

/** Starts each selected line with `mark` in place of any other, or takes it away if it is there. */
export function toggleLineMark(mark: string): StateCommand {
  return ({ state, dispatch }) => {
    if (state.readOnly) return false;
    const { from, to } = state.selection.main;
    const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
    const insert = first.text.startsWith(mark) ? "" : mark;
    const replacements = [];
    for (let number = first.number; number <= last.number; number++) {
      const line = state.doc.line(number);
      const [old] = LINE_MARK.exec(line.text)!;
      replacements.push({ from: line.from, to: line.from + old.length, insert });
    }
    const changes = state.changes(replacements);
    const selection = state.selection.map(changes, 1);
    dispatch(state.update({ changes, selection, userEvent: "input" }));
    return true;
  };
}

/** In a list it starts the next item, and on an empty item it ends the list. */
export const newLine: StateCommand = (target) => {
  const { state, dispatch } = target;
  if (state.readOnly) return false;
  const { empty, head } = state.selection.main;
  const line = state.doc.lineAt(head);
  const item = empty && ITEM.exec(line.text.slice(0, head - line.from));
  if (!item) return insertNewline(target);
  const [whole, indent, bullet, number] = item;
  const edit =
    line.text === whole
      ? { changes: { from: line.from, to: line.to } }
      : state.replaceSelection(`\n${indent}${bullet ?? `${Number(number) + 1}. `}`);
  dispatch(state.update(edit, { scrollIntoView: true, userEvent: "input" }));
  return true;
};

export const bold = toggleMark("**");
export const italic = toggleMark("_");
