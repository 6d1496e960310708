// What showing a document takes, whether or not it can be changed.

import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, highlightSpecialChars } from "@codemirror/view";
import type { Pictures } from "../exhibits/pictures";
import type { Dossier } from "../peer/dossier";
import { DIRECTION_MARKS } from "../text/direction";
import { drawing } from "./drawing";
import { finding } from "./finding";
import { followingReferences } from "./footnotes";
import { pictureSource } from "./pictures";
import { pointingInTables } from "./pointing";
import { copying } from "./transfers";
import { wholeRows } from "./whole-rows";

export function reading(label: string, dossier: Dossier, pictures: Pictures): Extension {
  return [
    EditorState.lineSeparator.of("\n"),
    EditorView.cspNonce.of(document.getElementById("nonce")?.nonce ?? ""),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": label, tabindex: "0" }),
    highlightSpecialChars({ specialChars: DIRECTION_MARKS }),
    finding,
    pictureSource.of(pictures),
    wholeRows,
    drawing,
    followingReferences,
    pointingInTables,
    copying(dossier),
  ];
}
