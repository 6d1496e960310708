// Marking, on a page of a PDF, the match that a search has led to.

import { signal } from "@preact/signals";
import type { Finding } from "../peer/types";
import { foldLetters } from "../text/folding";

/** The result that was last chosen. Its words are kept out of the address, which the browser would remember. */
export const sought = signal<Finding | undefined>(undefined);

/** The peer and the page guess a PDF's spaces and hyphens differently, so only letters and figures are compared. */
const squeezed = (text: string) => foldLetters(text).replace(/[^\p{L}\p{N}]/gu, "");

/** Puts the match in `mark` elements, among the pieces of a page's text, and returns the first. */
export function highlight(pieces: HTMLElement[], finding: Finding): HTMLElement | undefined {
  const places: { piece: HTMLElement; from: number; to: number }[] = [];
  let letters = "";
  for (const piece of pieces)
    for (const { 0: char, index: from } of piece.textContent!.matchAll(/.\p{M}*/gsu)) {
      const plain = squeezed(char);
      letters += plain;
      places.push(...Array(plain.length).fill({ piece, from, to: from + char.length }));
    }
  const [start, end] = locate(letters, finding);
  const marks = [...Map.groupBy(places.slice(start, end), ({ piece }) => piece)].map(
    ([piece, own]) => {
      const [range, mark] = [new Range(), document.createElement("mark")];
      range.setStart(piece.firstChild!, own[0].from);
      range.setEnd(piece.firstChild!, own.at(-1)!.to);
      range.surroundContents(mark);
      return mark;
    },
  );
  return marks[0];
}

/** Of the places that have most of the match, the one that has most of its context. A match may run off the page. */
function locate(letters: string, finding: Finding): [start: number, end: number] {
  const [before, text, after] = [finding.before, finding.text, finding.after].map(squeezed);
  const shared = (most: number, isSame: (nth: number) => boolean) => {
    let length = 0;
    while (length < most && isSame(length)) length++;
    return length;
  };
  let best = { start: 0, length: 0, context: -1 };
  for (let at = letters.indexOf(text[0]); text && at >= 0; at = letters.indexOf(text[0], at + 1)) {
    const length = shared(text.length, (nth) => letters[at + nth] === text[nth]);
    const context =
      shared(before.length, (nth) => letters[at - 1 - nth] === before.at(-1 - nth)) +
      shared(after.length, (nth) => letters[at + length + nth] === after[nth]);
    if (length > best.length || (length === best.length && context > best.context))
      best = { start: at, length, context };
  }
  // A first letter or two are no sign that this is the place.
  const isFound = best.length >= Math.min(3, text.length);
  return isFound ? [best.start, best.start + best.length] : [0, 0];
}
