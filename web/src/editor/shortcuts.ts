// The keys for formatting, which are those of Word and Google Docs where the browser allows.

import type { StateCommand } from "@codemirror/state";
import type { KeyBinding } from "@codemirror/view";
import { PLAIN } from "../format/styles";
import {
  clearFormatting,
  indent,
  removeStyle,
  setStyle,
  toggleEmphasis,
  toggleStyle,
} from "./commands";
import { newParagraph } from "./enter";
import { insertFootnote, leaveFootnote } from "./footnotes";
import { movePast } from "./reordering";
import { deleteEmptyRow, enterCell, moveByCell } from "./tables";

type Shortcut = Omit<KeyBinding, "run" | "shift"> & { run: StateCommand; shift?: StateCommand };

const formats: Shortcut[] = [
  { key: "Mod-b", run: toggleEmphasis("bold") },
  { key: "Mod-i", run: toggleEmphasis("italic") },
  { key: "Mod-u", run: toggleEmphasis("underline") },
  { key: "Mod-Shift-x", run: toggleEmphasis("strike") },
  { key: "Mod-\\", run: clearFormatting },
  { key: "Mod-Alt-0", run: setStyle(PLAIN) },
  ...[1, 2, 3, 4, 5, 6].map((level) => ({
    key: `Mod-Alt-${level}`,
    run: setStyle({ kind: "heading", level }),
  })),
  { key: "Mod-Shift-7", run: toggleStyle("number") },
  { key: "Mod-Shift-8", run: toggleStyle("bullet") },
  { key: "Mod-Shift-9", run: toggleStyle("quote") },
  { key: "Mod-Alt-f", run: (view) => insertFootnote(view) || leaveFootnote(view) },
  { key: "Alt-ArrowUp", run: movePast(-1) },
  { key: "Alt-ArrowDown", run: movePast(1) },
];

/** Of the bindings of one key, the first that applies is used. Elsewhere Tab leaves the text. */
export const shortcuts: Shortcut[] = [
  ...formats.map((binding) => ({ ...binding, preventDefault: true })),
  { key: "Enter", run: enterCell, shift: enterCell },
  { key: "Enter", run: newParagraph, shift: newParagraph },
  { key: "Tab", run: moveByCell(1), shift: moveByCell(-1) },
  { key: "Tab", run: indent(1), shift: indent(-1) },
  ...["", "Shift-", "Mod-", "Alt-"].map((held) => ({
    key: `${held}Backspace`,
    run: deleteEmptyRow,
  })),
  { key: "Backspace", run: removeStyle },
];
