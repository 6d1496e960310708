// A browser works out from the letters which way each part of a paragraph runs. Word has to be told.

import { LEFTWARD, RIGHTWARD, runsLeftward } from "../text/direction";
import { directionOf, type Run } from "./paragraphs";

/** From a letter of one direction to the last letter, figure or bracketed phrase before one of the other. */
const stretch = ({ source: own }: RegExp, { source: other }: RegExp): RegExp =>
  new RegExp(
    `${own}(?:[^${other}]*[${own}\\p{N}\\p{M}])?(?:(?<=${own}[^${other}]*\\([^\\(\\)${other}]*)\\))?`,
    "gv",
  );
const [LEFTWARD_STRETCH, RIGHTWARD_STRETCH] = [
  stretch(LEFTWARD, RIGHTWARD),
  stretch(RIGHTWARD, LEFTWARD),
];

export type DirectedRun = Run & { isLeftward?: boolean };

/** The runs of a paragraph, cut wherever the direction changes, and whether the whole runs from right to left. */
export function directed(runs: Run[]): { runs: DirectedRun[]; isLeftward: boolean } {
  const whole = runs.map(({ text }) => text).join("");
  const isLeftward = (directionOf(runs) ?? (runsLeftward(whole) ? "rtl" : "ltr")) === "rtl";
  const contrary = whole.matchAll(isLeftward ? RIGHTWARD_STRETCH : LEFTWARD_STRETCH);
  const turns = [...contrary].flatMap(({ 0: { length }, index }) => [index, index + length]);
  const parts: DirectedRun[] = [];
  let [at, passed] = [0, 0];
  for (const run of runs) {
    const end = at + run.text.length;
    do {
      while (turns[passed] <= at) passed++;
      const text = whole.slice(at, (at = Math.min(end, turns[passed] ?? end)));
      parts.push({ ...run, text, isLeftward: isLeftward === (passed % 2 === 0) });
    } while (at < end);
  }
  return { runs: parts, isLeftward };
}
