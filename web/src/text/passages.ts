// What was typed, worked out from the edits alone, for when the text that they were made on is gone.

import type { Step } from "../peer/types";

/** The text that some edits leave behind, as insertions: their own mistakes are rubbed out. */
export function passagesOf(edits: Step[][]): Step[] {
  const passages: { at: number; chars: string[] }[] = [];
  for (const step of edits.flatMap((steps) => steps.toReversed())) {
    const last = passages.at(-1);
    const offset = last ? step.at - last.at : -1;
    if (last && offset >= 0 && offset <= last.chars.length) {
      last.chars = [
        ...last.chars.slice(0, offset),
        ...step.insert,
        ...last.chars.slice(offset + step.delete),
      ];
    } else {
      passages.push({ at: step.at, chars: [...step.insert] });
    }
  }
  return passages
    .filter(({ chars }) => chars.length)
    .map(({ at, chars }) => ({ at, delete: 0, insert: chars.join("") }));
}
