// The characters that take no room, or that end a line in some programs only. Left to a browser, "12",
// a carriage return and "34" read as 1234. They are kept in the text, and each is drawn as a sign.

import { options } from "preact";
import { withoutMarks } from "./direction";

const IGNORABLE = String.raw`\p{Default_Ignorable_Code_Point}`;
const ANY = String.raw`[\0-\x08\x0b-\x1f\x7f-\x9f\u200a\u2028\u2029\ufff9-\ufffc${IGNORABLE}]`;
/** Hints at where a word may break or how its letters join or are spaced, which many scripts and emoji need. */
const HINT = String.raw`[\xad\u034f\u180b-\u180f\u200a-\u200d\u2060\p{Variation_Selector}]`;
const LETTER = String.raw`(?!${IGNORABLE})[\p{L}\p{M}\p{Extended_Pictographic}\p{Emoji_Modifier}]`;
/** The flags of England, Scotland and Wales are spelt in tags, which can hide any other text too. */
const FLAG = String.raw`🏴\u{e0067}\u{e0062}[\u{e0061}-\u{e007a}]`;
/** What has just been matched is harmless if one of these holds. */
const EXCUSES = [
  String.raw`(?<=\r)\n`,
  String.raw`(?<=${LETTER}\ufe0f?${HINT})`,
  String.raw`(?<=${HINT})${LETTER}`,
  String.raw`(?<=🏴[\u{e0061}-\u{e007a}]{1,5})[\u{e0061}-\u{e007a}]{0,4}\u{e007f}`,
  String.raw`(?<=${FLAG}{3}\u{e007f})`,
].join("|");

/** For any piece of text. What comes before or after the piece is not known, and so excuses nothing. */
const UNSEEN = new RegExp(`${ANY}(?!${EXCUSES})`, "gu");
/** For whole lines, whose last carriage return is part of their ending. */
export const UNSEEN_IN_LINES = new RegExp(String.raw`${ANY}(?!${EXCUSES}|(?<=\r)$)`, "gu");

/** Unicode's picture of a control character, and a dot for any other, as the editor draws them. */
function signOf(char: string): string {
  return char < " " ? String.fromCharCode(0x2400 + char.charCodeAt(0)) : "•";
}

export function withSigns(text: string, unseen = UNSEEN): string {
  return text.replace(unseen, signOf);
}

/** The text for a box in which one types, which would obey marks of direction and hide the rest. */
export function forBox(text: string): string {
  return withSigns(withoutMarks(text), UNSEEN_IN_LINES);
}

let isExact = false;

/** Draws something that is no screen, such as a copy for the clipboard, with its own characters. */
export function exactly(draw: () => void) {
  isExact = true;
  try {
    draw();
  } finally {
    isExact = false;
  }
}

/** Has every screen draw the signs, so that none of them need think of it. */
export function showUnseenOnEveryScreen() {
  const earlier = options.vnode;
  options.vnode = (node) => {
    // The properties of a piece of text are that text.
    const drawn = node as { props: unknown };
    if (typeof drawn.props === "string" && !isExact) drawn.props = withSigns(drawn.props);
    earlier?.(node);
  };
}
