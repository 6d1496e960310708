// Nothing leaves the editor with its marks of direction. Honest Hebrew and Arabic use them too, to keep a
// minus sign before its figure or a date in order, so the user is told where each was. She is also told
// of the other characters that only their signs make visible here.

import { describeLosses, PLACE_CHARS } from "../import/losses";
import { DIRECTION_MARKS, withoutMarks } from "../text/direction";
import { UNSEEN_IN_LINES } from "../text/unseen";

const MARK = "a mark of direction, without which signs and figures may stand in another order";
const SIGN = "the sign of an invisible character, which another program may hide";
const CHARACTER = "an invisible character, whose sign stands in its place";

/** One sentence that lists such characters, or none. Text that goes out `asSigns` has lost them all. */
export function describeMarksLeftOut(text: string, asSigns = false): string[] {
  const before = (at: number) => withoutMarks(text.slice(Math.max(0, at - PLACE_CHARS), at));
  return describeLosses(
    Array.from(text.matchAll(UNSEEN_IN_LINES), ({ 0: char, index }) => ({
      what: char.match(DIRECTION_MARKS) ? MARK : asSigns ? CHARACTER : SIGN,
      after: before(index).trim().toWellFormed(),
    })),
  );
}
