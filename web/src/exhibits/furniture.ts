// What stands among an exhibit's words and is no part of its sentences: the numbers of lines and pages,
// running heads and feet, and the marks of a quoted mail. A phrase may run past those.

/** It takes the place of each character of furniture. */
export const BLANKED = "\0";

/** A line as it is printed, folded, with the page or paragraph that it is in. */
export type Row = { folded: string; part: number };

/** How many rows at each end of a page may be its head or foot. */
const EDGE_ROWS = 4;
const PAGE_NUMBER = /^\W*((page|pg|p)\W*)?\d{1,5}( ?(of|\/) ?\d{1,5})?\W*$/;
/** A line's number, alone or after its page's, and the time at which it was spoken. */
const AT_START = /^(?:\d{1,4}[:.])?(\d{1,5})(?=[.:)]?(?: |$))[.:)]?/;
const AT_END = /(?<= )(\d{1,5})$/;
const TIME = /(?<=^[\0 ]*)\d\d?:\d\d(:\d\d)?( ?[ap]m)?(?= |$)|(?<= )\d\d?:\d\d(:\d\d)?( ?[ap]m)?$/;
/** Every line is numbered, or every fifth. */
const STEPS = [1, 5];

/** The rows with their furniture blanked, each as long as it was. */
export function blanked(rows: Row[], isPaged: boolean): string[] {
  const all = rows.map(({ folded }) => folded);
  const timed = all.map((it) => TIME.test(it));
  let bare = all.map((it, nth) =>
    timed[nth - 1] || timed[nth + 1] ? it.replace(TIME, blank) : it,
  );
  for (const margin of [AT_START, AT_END]) bare = withoutCounting(bare, margin);
  const isNumbered = (nth: number) => bare[nth] !== all[nth];
  const heads = isPaged ? headsAndFeet(rows, bare) : new Set();
  return bare.map((it, nth) => {
    const isPageNumber =
      PAGE_NUMBER.test(it) && (it.includes("page") || isNumbered(nth - 1) || isNumbered(nth + 1));
    return isPageNumber || heads.has(nth) ? blank(it) : it.replace(/^(> ?)+/, blank);
  });
}

function blank({ length }: string): string {
  return BLANKED.repeat(length);
}

/** Blanks the numbers in one margin that count on with a neighbour's. A figure that merely begins a line stays. */
function withoutCounting(rows: string[], margin: RegExp): string[] {
  const numbers = rows.map((it) => Number(margin.exec(it)?.[1]));
  const follows = (nth: number, step: number) =>
    numbers[nth] % step === 0 &&
    [-step, step].some((by) => numbers[nth + by] === numbers[nth] + by);
  return rows.map((it, nth) =>
    STEPS.some((step) => follows(nth, step)) ? it.replace(margin, blank) : it,
  );
}

/** The rows at the ends of pages that are a page's number, or that recur there but for their figures. */
function headsAndFeet(rows: Row[], bare: string[]): Set<number> {
  const worded = [...rows.keys()].filter((nth) => /[^\0 ]/.test(bare[nth]));
  const pages = grouped(worded, (nth) => rows[nth].part);
  const edges = pages.flatMap((it) => [
    ...new Set([...it.slice(0, EDGE_ROWS), ...it.slice(-EDGE_ROWS)]),
  ]);
  const alike = grouped(edges, (nth) => bare[nth].replace(/\d+/g, "0"));
  const recurring = alike.filter((it) => rows[it[0]].part !== rows[it.at(-1)!].part);
  return new Set([...recurring.flat(), ...edges.filter((nth) => PAGE_NUMBER.test(bare[nth]))]);
}

function grouped(items: number[], keyOf: (item: number) => unknown): number[][] {
  const groups = new Map<unknown, number[]>();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.get(key)?.push(item)) groups.set(key, [item]);
  }
  return [...groups.values()];
}
