// A quotation is plain text, and must still say what its exhibit does: 400 struck out for 900 is not 400900.

import { type Script, shiftedDigits } from "../import/scripts";

/** It strikes through the letter before it, and a search passes over it as over an accent. */
export const STROKE = "\u0336";

export function quoted(text: string, script: Script | undefined, isStruck: boolean): string {
  const shifted = shiftedDigits(text, script);
  return isStruck ? shifted.replace(/\S\p{M}*/gu, `$&${STROKE}`) : shifted;
}

export function paragraphsOf(text: string): string[] {
  return text.split(/\n[ \t\r]*\n/).filter((it) => it.trim());
}

/** Words that a reader does not see are found too, but apart from the sentence that they are in. */
export function asHidden(text: string): string[] {
  return paragraphsOf(text).map((it) => `[hidden] ${it.trim()}`);
}
