// What showing a document takes, whether or not it can be changed.

import { search, searchKeymap } from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, highlightSpecialChars, keymap } from "@codemirror/view";
import type { Pictures } from "../exhibits/pictures";
import { drawing } from "./drawing";
import { followingReferences } from "./footnotes";
import { pictureSource } from "./pictures";
import { pointingInTables } from "./pointing";
import { copying } from "./transfers";

/**
 * An override of direction makes "009" read as 900. No script needs one, so it is drawn as a dot,
 * and has no effect.
 */
const DECEPTIVE = /[\u202d\u202e]/g;

export function reading(label: string, pictures: Pictures): Extension {
  return [
    EditorState.lineSeparator.of("\n"),
    EditorView.cspNonce.of(document.getElementById("nonce")?.nonce ?? ""),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, tabindex: "0" }),
    highlightSpecialChars({ specialChars: DECEPTIVE }),
    search({ top: true }),
    keymap.of(searchKeymap),
    pictureSource.of(pictures),
    drawing,
    followingReferences,
    pointingInTables,
    copying,
  ];
}
