// A symbol font draws "m" as μ and "þ" as a ticked box, and Word may store those at U+F000 and on.

import { codePoint } from "dingbat-to-unicode";

export const UNKNOWN_SYMBOL = "\ufffd";

/** The characters that a font draws for some text. */
export function inFont(text: string, font = ""): string {
  const isSymbolic = /^(Symbol|Webdings|Wingdings( [23])?)$/i.test(font);
  return text.replace(
    isSymbolic ? /[!-\xff\uf000-\uf0ff]/g : /[\uf000-\uf0ff]/g,
    (char) => codePoint(font, char.charCodeAt(0) & 0xff)?.string ?? UNKNOWN_SYMBOL,
  );
}
