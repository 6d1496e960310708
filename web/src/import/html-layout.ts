// What an element's style does to the figures on either side of its edges.

import { declared } from "./dialects";
import { pixelsIn } from "./html-legibility";

/** A narrower gap is not seen as a space. */
const LEAST_GAP_PIXELS = 3;
const SET_OFF = /(^|;)(float:(left|right)|position:(absolute|fixed))/;
const SPACING = /(?:^|;)(?:margin|padding)(-left|-right|-inline[\w-]*)?:([^;]*)/g;
/** These may raise words, lower them or put them in a box, which only laying the page out would tell. */
const DOUBTFUL =
  /(^|;)(vertical-align:(?!baseline|inherit|initial|unset)|(top|bottom|left|right|inset[\w-]*):[^;]*[1-9]|border[\w-]*:[^;]*[1-9]|display:inline-|font-(variant|feature)[^;]*(sup|sub))/;

/** Whether an element stands apart from the words beside it. */
export function isSetApart(css: string): boolean {
  const hasWidth =
    /^inline-/.test(declared("display", css) ?? "") && declared("(?:min-)?width", css);
  if (SET_OFF.test(css) || (hasWidth && /[1-9]/.test(hasWidth))) return true;
  return [...css.matchAll(SPACING)].some(([, side, value]) => {
    // Of several lengths for all four sides, every other one is for the top or the bottom.
    const sides = value.split(/\s+/).filter((_, index, all) => side || index % 2 || !all[1]);
    return sides.flatMap(pixelsIn).some((it) => it >= LEAST_GAP_PIXELS);
  });
}

/** Whether the digits in an element may not have read as one figure with those beside it. */
export function maySetApart(css: string): boolean {
  return DOUBTFUL.test(css);
}

/** Whether an element that is no table has rows and columns like one. */
export function isLaidOutAsTable(tag: string, role: string | undefined, css: string): boolean {
  const hasColumns =
    /display:(inline-)?grid/.test(css) && /grid-template(-columns)?:\S+ /.test(css);
  return tag !== "tr" && (role === "row" || hasColumns || /display:table-row(;|$)/.test(css));
}
