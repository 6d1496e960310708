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
import { lineEndings } from "./line-endings";
import { loadingPictures, pictureSource } from "./pictures";
import { pointingInTables } from "./pointing";
import { copying } from "./transfers";
import { wholeRows } from "./whole-rows";

export function reading(label: string, dossier: Dossier, pictures: Pictures): Extension {
  return [
    EditorState.lineSeparator.of("\n"),
    EditorView.cspNonce.of(document.getElementById("nonce")?.nonce ?? ""),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, tabindex: "0" }),
    highlightSpecialChars({ specialChars: UNSEEN_IN_LINES }),
    lineEndings,
    finding,
    pictureSource.of(pictures),
    loadingPictures,
    wholeRows,
    drawing,
    followingReferences,
    pointingInTables,
    cellBounds,
    copying(dossier),
  ];
}
