// What showing a document takes, whether or not it can be changed.

import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, highlightSpecialChars } from "@codemirror/view";
import type { Pictures } from "../exhibits/pictures";
import type { Dossier } from "../peer/dossier";
import { UNSEEN_IN_LINES } from "../text/unseen";
import { cellBounds } from "./cell-bounds";
import { drawing } from "./drawing";
import { finding } from "./finding";
import { followingReferences } from "./footnotes";
import { pictureSource } from "./pictures";
import { pointingInTables } from "./pointing";
import { copying } from "./transfers";
import { wholeRows } from "./whole-rows";

/** A line from Windows ends in a carriage return, which must not come between a figure and what is added to it. */
const typingBeforeLineEndings = EditorView.inputHandler.of((view, from, to, insert) => {
  const line = view.state.doc.lineAt(from);
  if (view.composing || from < to || from < line.to || !line.text.endsWith("\r")) return false;
  const [changes, selection] = [{ from: from - 1, insert }, { anchor: from - 1 + insert.length }];
  view.dispatch({ changes, selection, scrollIntoView: true, userEvent: "input.type" });
  return true;
});

export function reading(label: string, dossier: Dossier, pictures: Pictures): Extension {
  return [
    EditorState.lineSeparator.of("\n"),
    EditorView.cspNonce.of(document.getElementById("nonce")?.nonce ?? ""),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, tabindex: "0" }),
    highlightSpecialChars({ specialChars: UNSEEN_IN_LINES }),
    typingBeforeLineEndings,
    finding,
    pictureSource.of(pictures),
    wholeRows,
    drawing,
    followingReferences,
    pointingInTables,
    cellBounds,
    copying(dossier),
  ];
}
