// The invisible characters that steer the direction of text. A few of them make "009" read as 900, or
// swap two figures, so they are kept in the text but never obeyed.

export const DIRECTION_MARKS = /[\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069]/g;

/** The text with a dot for each mark of direction, as the editor draws it. */
export function dotted(text: string): string {
  return text.replace(DIRECTION_MARKS, "•");
}
