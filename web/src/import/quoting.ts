// A quotation is plain text, and must still say what its file does: 400 struck out for 900 is not 400900.

import { type Script, shiftedDigits } from "./scripts";

/** It strikes through the letter before it, and a search passes over it as over an accent. */
const STROKE = "\u0336";

export function quoted(text: string, script: Script | undefined, isStruck: boolean): string {
  const shifted = shiftedDigits(text, script);
  return isStruck ? shifted.replace(/\S\p{M}*/gu, `$&${STROKE}`) : shifted;
}
