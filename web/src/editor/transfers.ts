// Pasting and dropping. A document holds only text, and anything else must leave it as it was.

import type { Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { readText } from "../text/files";

/** `tell` gives the user a message. */
export function transfers(tell: (message: string) => void): Extension {
  return [
    EditorView.clipboardInputFilter.of((text) => text.replace(/\r\n?/g, "\n")),
    EditorView.domEventHandlers({
      // Left to itself, CodeMirror would replace the selection with the empty text of a picture.
      paste({ clipboardData: data }) {
        if (!data || data.getData("text/plain") || data.getData("text/uri-list")) return false;
        if (data.types.length)
          tell("Nothing was pasted. A document holds only text, and not pictures or files.");
        return true;
      },
      drop({ dataTransfer, clientX: x, clientY: y }, view) {
        const files = [...(dataTransfer?.files ?? [])];
        if (!files.length) return false;
        insertFiles(view, files, { x, y }, tell).catch(({ message }) => tell(message));
        return true;
      },
    }),
  ];
}

/** Inserts all of the files, or none. */
async function insertFiles(
  view: EditorView,
  files: File[],
  point: { x: number; y: number },
  tell: (message: string) => void,
) {
  const read = await Promise.all(files.map(readText));
  if (view.state.readOnly) return tell("Nothing was added, because you cannot change this text.");
  // Colleagues may have typed meanwhile, so only now is the point turned into a position.
  const from = view.posAtCoords(point, false);
  const insert = read.map(({ text }) => text).join("\n");
  const selection = { anchor: from + insert.length };
  view.dispatch({ changes: { from, insert }, selection, userEvent: "input.drop" });
  view.focus();
  for (const { caution } of read) if (caution) tell(caution);
}
