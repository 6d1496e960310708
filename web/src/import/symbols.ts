// A symbol font draws "m" as μ and "þ" as a ticked box, and Word may store those at U+F000 and on.

import { codePoint } from "dingbat-to-unicode";

export const UNKNOWN_SYMBOL = "\ufffd";

/** A bullet that says something: a word, a figure, or a box that may be ticked. */
export const TELLING_BULLET = /\p{L}{2}|\d|[☐☑☒🗷🗹]/u;
const KNOWN = /^(Symbol|Webdings|Wingdings( [23])?)$/i;
/** These draw symbols too, of which there is no table here. WordPerfect's files are full of the first. */
const UNKNOWN =
  /^(WP[ -].*|MT Extra|Marlett|Monotype Sorts|(ITC )?Zapf ?Dingbats|Bookshelf Symbol.*)$/i;

export function isSymbolic(font = ""): boolean {
  return KNOWN.test(font) || UNKNOWN.test(font);
}

/** The characters that a font draws for some text. */
export function inFont(text: string, font = ""): string {
  return text.replace(
    isSymbolic(font) ? /[!-\x9f\xa1-\xff\uf000-\uf0ff]/g : /[\uf000-\uf0ff]/g,
    (char) => codePoint(font, char.charCodeAt(0) & 0xff)?.string ?? UNKNOWN_SYMBOL,
  );
}
