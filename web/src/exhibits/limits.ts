// How much of one exhibit is read, and what is said of one that is not.

/** A file that takes longer, with all that is attached to it, is passed over. */
export const PATIENCE_MS = 20_000;
/** Any larger file of no known kind is likelier a recording than a text. */
export const TEXT_BYTES = 16 << 20;
/** Few mail servers carry a larger one. */
export const MAIL_BYTES = 50 << 20;
/** The page goes through these at each keystroke of a search. */
const MOST_PARTS = 100_000;

export const tooLarge = (mostBytes: number): string =>
  `is too large: the limit for its kind is ${mostBytes >> 20} MB`;
export const MISREAD = "is in an old encoding, so its accented letters may have been misread";
export const DAMAGED = "is damaged or locked";

/** The same, with only as many of its pages or paragraphs as the page can search. */
export function withinLimits<T extends { parts: string[]; gap?: string }>(reading: T): T {
  let room = TEXT_BYTES;
  const end = reading.parts.findIndex((it, nth) => (room -= it.length) < 0 || nth >= MOST_PARTS);
  if (end < 0) return reading;
  const gap = "is so long that only its start was read";
  return { ...reading, parts: reading.parts.slice(0, end), gap };
}
