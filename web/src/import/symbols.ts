// A symbol font draws "m" as μ and "þ" as a ticked box, and Word may store those at U+F000 and on.

import { codePoint } from "dingbat-to-unicode";
import type { Builder, Label } from "./builder";

export const UNKNOWN_SYMBOL = "\ufffd";

/** A bullet that says something: a letter, a figure, a sign of arithmetic or law, a tick or a cross. */
const TELLING_BULLET = /[\p{L}\p{N}\p{Sc}+−±×=<>≤≥%§¶?!☐☑☒✓-✘✅❌❎🗴-🗹]/u;
/** Discs and squares, which say no more than the bullets here do. Word's second is a letter. */
const PLAIN_BULLET = /^[o·•∙⋅‧●○◦⚫⚪⬤⏺▪▫■◾◼⬛⬝🞄-🞍]$/u;
const KNOWN = /^(Symbol|Webdings|Wingdings( [23])?)$/i;
/** These draw symbols too, of which there is no table here. WordPerfect's files are full of the first. */
const UNKNOWN =
  /^(WP[ -].*|MT Extra|Marlett|Monotype Sorts|(ITC )?Zapf ?Dingbats|Bookshelf Symbol.*)$/i;

/** The label of an item with some sign before it. The builder is told if a bullet takes the sign's place. */
export function bulletLabel(depth: number, sign: string, builder: Builder): Label {
  if (PLAIN_BULLET.test(sign)) return { depth };
  if (TELLING_BULLET.test(sign)) return { depth, text: sign };
  const what = sign.includes(UNKNOWN_SYMBOL) ? "the symbol" : `the sign “${sign}”`;
  builder.omit(`${what} before an item, which has a bullet here`);
  return { depth };
}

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
