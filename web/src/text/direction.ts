// The invisible characters that steer the direction of text. A few of them make "009" read as 900, or
// swap two figures, so they are kept in the text but never obeyed.

export const DIRECTION_MARKS = /[\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069]/g;

/** The blocks that Unicode keeps for scripts that are written from right to left. */
const LEFTWARD_BLOCKS = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufeff\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
/** A letter that is written from right to left, and one that is written from left to right. */
export const LEFTWARD = new RegExp(`[\\p{L}&&${LEFTWARD_BLOCKS}]`, "v");
export const RIGHTWARD = new RegExp(`[\\p{L}--${LEFTWARD_BLOCKS}]`, "v");

export type Direction = "ltr" | "rtl";

export function isDirection(value?: string): value is Direction {
  return value === "ltr" || value === "rtl";
}

/** Whether a paragraph that has no direction set is shown from right to left. That goes by its first letter. */
export function runsLeftward(text: string): boolean {
  return LEFTWARD.test(/\p{L}/u.exec(text)?.[0] ?? "");
}

const NAME_KEY = /^(title|(\w+_)?name)$/;

/** Takes marks out of any box for prose as they are typed or pasted, since a box would obey them. */
export function keepMarksOutOfBoxes() {
  const clean = ({ target: box }: Event) => {
    if (!(box instanceof HTMLTextAreaElement || box instanceof HTMLInputElement)) return;
    // A passphrase must stay as it was typed, and a search may be for text that has marks.
    if (box.dir !== "auto" || box.type === "search") return;
    const [kept, before] = [withoutMarks(box.value), box.value.slice(0, box.selectionEnd ?? 0)];
    if (kept === box.value) return;
    box.value = kept;
    box.selectionStart = box.selectionEnd = withoutMarks(before).length;
  };
  addEventListener("input", clean, { capture: true });
}

/** An answer of the peer's, with every name dotted, since names also go in titles, boxes and files' names. */
export function parseWithDottedNames<T>(json: string): T {
  const revive = (key: string, value: unknown) =>
    typeof value === "string" && NAME_KEY.test(key) ? dotted(value) : value;
  return JSON.parse(json, json.search(DIRECTION_MARKS) < 0 ? undefined : revive);
}

/** The text for another program, or for a box in which one types. Either would obey the marks. */
export function withoutMarks(text: string): string {
  return text.replace(DIRECTION_MARKS, "");
}

function dotted(text: string): string {
  return text.replace(DIRECTION_MARKS, "•");
}
