// Which numbered items make one list, and what each must say for its list to count on.
//
// A list's first item says where it starts, and an item after a gap says that it carries on. Both belong to
// the place in the list, so they must be handed over when items come, go or change places.

import type { Text } from "@codemirror/state";
import type { Formatting } from "./formatting";
import { countedItems, type Numbered } from "./numbering";

export interface List {
  start?: number;
}

export interface ListItem {
  line: number;
  style: Numbered;
  /** The item before it at its depth, under the same clause. */
  previous?: ListItem;
  /** The least indent of the other paragraphs since the last numbered item. */
  gap: number;
  /** Whether it would count on from `previous` without saying so. */
  adjoins: boolean;
  list?: List;
}

/** The numbered items of a document, each in the list that its number follows from, but that another begins on the line of each seam. */
export function listItems(text: Text, formatting: Formatting, seams: number[] = []): ListItem[] {
  const latest: (ListItem | undefined)[] = [];
  return Array.from(countedItems(text, formatting), ([line, style, counter]) => {
    const [{ depth, start }, { gap }] = [style, counter];
    latest.length = Math.min(depth, counter.shallowest) + 1;
    const previous = latest[depth];
    const isSeam = start === undefined && seams.includes(line);
    const countsOn = !isSeam && typeof start !== "number" && counter.follows(depth, start);
    const own = { start: typeof start === "number" ? start : undefined };
    const [list, adjoins] = [countsOn ? previous?.list : own, !!previous && depth < gap];
    return (latest[depth] = { line, style, previous, gap, adjoins, list });
  });
}

/** Puts each of some items that have just come in the list beside or around it. Failing that, it stays in its own. */
export function joinNeighbours(items: ListItem[], newcomers: Set<ListItem>) {
  /** The list of the next item that is no newcomer; and the same, where no gap comes first. */
  const [later, below] = [0, 1].map(() => new Map<ListItem | undefined, List | undefined>());
  for (const item of items.toReversed())
    for (const lists of item.adjoins ? [later, below] : [later])
      lists.set(item.previous, newcomers.has(item) ? lists.get(item) : item.list);
  for (const item of newcomers) {
    // Enter before a list's first words leaves its start on a new line.
    if (item.style.start !== undefined && item.style.start === below.get(item)?.start)
      item.list = below.get(item);
    if (item.list && item.list === below.get(item)) continue;
    const above = item.previous?.list;
    const isWithin = item.adjoins || above === later.get(item);
    const continued = item.style.start === "+" ? (above ?? later.get(item)) : undefined;
    item.list = (isWithin ? above : undefined) ?? below.get(item) ?? item.list ?? continued;
  }
}

/** The new styles with which each list starts where it did and counts on, leaving the `settled` items as they are. */
export function mendedStarts(items: ListItem[], settled: Set<ListItem>): Map<ListItem, Numbered> {
  const [mended, begun] = [new Map<ListItem, Numbered>(), new Set<List | undefined>()];
  const give = (item: ListItem, start: Numbered["start"]) =>
    start === item.style.start ? mended.delete(item) : mended.set(item, { ...item.style, start });
  for (const [index, item] of items.entries()) {
    const { list, previous, adjoins, style } = item;
    const isFirst = !begun.has(list);
    begun.add(list);
    if (!list || settled.has(item)) continue;
    const unfixed = style.start === "+" ? "+" : undefined;
    if (isFirst) give(item, list.start ?? (previous && !adjoins ? undefined : unfixed));
    else if (previous?.list !== list) give(item, unfixed);
    else {
      give(item, adjoins ? unfixed : "+");
      // A sub-clause that says nothing after a gap would end this list too.
      for (let nth = index - 1; items[nth] !== previous; nth--) {
        const { start } = mended.get(items[nth]) ?? items[nth].style;
        if (items[nth].gap <= style.depth && start === undefined)
          give(items[nth], items[nth].previous ? 1 : "+");
      }
    }
  }
  return mended;
}
