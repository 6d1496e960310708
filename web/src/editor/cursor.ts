// What the toolbar shows of the formatting at the cursor.

import type { EditorState } from "@codemirror/state";
import { EMPHASES, type Emphasis } from "../format/formatting";
import type { Style } from "../format/styles";
import { currentLine, hasEmphasis, linkAt } from "./commands";
import { styleOf } from "./state";

export interface AtCursor {
  emphases: Emphasis[];
  style: Style;
  /** The address of the link there, as it was written. It is empty if there is none. */
  link: string;
}

export function formattingAtCursor(state: EditorState): AtCursor {
  return {
    emphases: EMPHASES.filter((emphasis) => hasEmphasis(state, emphasis)),
    style: styleOf(state, currentLine(state)),
    link: linkAt(state).address,
  };
}
