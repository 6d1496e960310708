// The invisible characters that steer the direction of text. A few of them make "009" read as 900, or
// swap two figures, so they are kept in the text but never obeyed.

export const DIRECTION_MARKS = /[\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069]/g;

const NAME_KEY = /^(title|(\w+_)?name)$/;

/** An answer of the peer's, with every name in it dotted. Names are drawn in too many places to do so there. */
export function parseWithDottedNames<T>(json: string): T {
  const revive = (key: string, value: unknown) =>
    typeof value === "string" && NAME_KEY.test(key) ? dotted(value) : value;
  return JSON.parse(json, json.search(DIRECTION_MARKS) < 0 ? undefined : revive);
}

/** The text with a dot for each mark of direction, as the editor draws it. */
export function dotted(text: string): string {
  return text.replace(DIRECTION_MARKS, "•");
}
