// What holds of every edit that the user makes, whichever key, button or paste it comes from.

import type { Extension } from "@codemirror/state";
import { keepingBounds } from "./bounds";
import { lineEnd } from "./enter";
import { notesInOrder } from "./footnotes";
import { keepingPictures } from "./keeping-pictures";
import { replacing } from "./replacing";
import { runningNumbers } from "./running-numbers";

/** CodeMirror applies the last first. */
export const editingRules: Extension = [
  lineEnd,
  runningNumbers,
  keepingPictures,
  notesInOrder,
  replacing,
  keepingBounds,
];
