// A quotation in which what is struck through stays so.

import type { ComponentChild } from "preact";

/** `struck` has where each struck part starts and ends, counted from `offset` characters before the text. */
export function withStriking(text: string, struck: number[][] = [], offset = 0): ComponentChild[] {
  const [chars, starts] = [[...text], [0, ...struck.flat().map((at) => Math.max(0, at - offset))]];
  return starts.map((start, nth) => {
    const part = chars.slice(start, starts[nth + 1]).join("");
    return nth % 2 && part ? <s title="Struck through">{part}</s> : part;
  });
}
