// A quotation in which what is struck through stays so.

import type { ComponentChild } from "preact";

/** `struck` has where each struck part starts and ends, counted from `offset` characters before the text. */
export function withStriking(text: string, struck: number[][] = [], offset = 0): ComponentChild[] {
  return partsOf(text, struck, offset).map((part, nth) =>
    nth % 2 && part ? <s title="Struck through">{part}</s> : part,
  );
}

/** The same for a plain file, in the words that the peer uses there. */
export function labelStriking(text: string, struck: number[][] = []): string {
  const parts = partsOf(text, struck, 0);
  return parts.map((part, nth) => (nth % 2 ? `[Struck out: ${part}]` : part)).join("");
}

/** Every second one is struck. */
function partsOf(text: string, struck: number[][], offset: number): string[] {
  const [chars, starts] = [[...text], [0, ...struck.flat().map((at) => Math.max(0, at - offset))]];
  return starts.map((start, nth) => chars.slice(start, starts[nth + 1]).join(""));
}
