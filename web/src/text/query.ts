// What the words in a search box ask for. The peer reads them alike.

import { fold } from "../words";

/** Between two Hebrew letters, the mark makes an abbreviation. */
const QUOTATION_MARK = /(?<![\u05d0-\u05ea])["„«»]|["„«»](?![\u05d0-\u05ea])/;

/** Each word, and each phrase in quotation marks, folded. All of them must be found. */
export function termsOf(words: string): string[] {
  return fold(words)
    .split(QUOTATION_MARK)
    .flatMap((part, nth) => (nth % 2 ? part.trim() : part.split(" ")))
    .filter(Boolean);
}

export function hasAll(text: string, terms: string[]): boolean {
  const folded = terms.length ? fold(text) : "";
  return terms.length > 0 && terms.every((term) => folded.includes(term));
}
