// What showing a document takes, whether or not it can be changed.

import { search, searchKeymap } from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { formatting } from "./formatting";

export function reading(label: string): Extension {
  return [
    EditorState.lineSeparator.of("\n"),
    EditorView.cspNonce.of(document.getElementById("nonce")?.nonce ?? ""),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, tabindex: "0" }),
    search({ top: true }),
    keymap.of(searchKeymap),
    formatting,
  ];
}
