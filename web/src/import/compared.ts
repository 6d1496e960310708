// Which words differ between two texts that share no history.

import { diffArrays } from "diff";
import type { Hunk } from "../review/differences";

/** Comparing takes the square of the differences, so beyond this many a passage is taken as replaced whole. */
const MOST_DIFFERENCES = 4000;
const LINES = /\n?[^\n]+|\n/g;
/** A figure is one word, whatever parts its digits. */
const WORDS = /\p{N}+(?:[.,]\p{N}+)*|[\p{L}\p{M}]+|[^]/gu;

export function hunksBetween(old: string, now: string): Hunk[] {
  const whole = { from: 0, to: old.length, start: 0, end: now.length };
  const hunks = within(old, now, whole, LINES).flatMap((it) => within(old, now, it, WORDS));
  // Changed words with only a space between them are one change.
  const joined: Hunk[] = [];
  for (const it of hunks) {
    const last = joined.at(-1);
    if (last && /^ ?$/.test(old.slice(last.to, it.from))) [last.to, last.end] = [it.to, it.end];
    else joined.push(it);
  }
  return joined;
}

function within(old: string, now: string, outer: Hunk, token: RegExp): Hunk[] {
  const [one, other] = [old.slice(outer.from, outer.to), now.slice(outer.start, outer.end)];
  const parts = diffArrays<string>(one.match(token) ?? [], other.match(token) ?? [], {
    maxEditLength: MOST_DIFFERENCES,
  });
  if (!parts) return [outer];
  const hunks: Hunk[] = [];
  let [from, start, isOpen] = [outer.from, outer.start, false];
  for (const { value, added, removed } of parts) {
    const { length } = value.join("");
    if ((added || removed) && !isOpen) hunks.push({ from, to: from, start, end: start });
    [from, start] = [from + (added ? 0 : length), start + (removed ? 0 : length)];
    isOpen = added || removed;
    if (isOpen) Object.assign(hunks.at(-1)!, { to: from, end: start });
  }
  return hunks;
}
