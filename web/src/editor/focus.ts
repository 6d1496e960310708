// Where the next key lands.

import type { EditorView } from "@codemirror/view";

/** Gives the text the focus after a wait, unless the user has meanwhile turned to some other field. */
export function offerFocus(view: EditorView | undefined) {
  if (!document.activeElement?.closest("input, textarea, select, dialog")) view?.focus();
}
