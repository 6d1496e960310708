// Which item a paragraph is under. Word shows that only by margins: an item's second paragraph is in no
// list, and its sub-items may be at the first level of another.

import type { Marker } from "./docx-numbering";

/** Margins that differ by no more than a tenth of an inch look the same. */
const SAME_MARGIN_TWIPS = 144;

/** How far each level sets a paragraph in here. */
const LEVEL_TWIPS = 500;

export class Nesting {
  /** The items that the next paragraph could be under, the innermost last, at the depths that they have here. */
  private items: Marker[] = [];

  /** `usual` is the margin of the document's ordinary paragraphs. */
  constructor(private readonly usual: number) {}

  /** Takes in an item, and gives its depth. */
  enter(marker: Marker): number {
    const outer = this.items.findLast(({ margin }) => margin + SAME_MARGIN_TWIPS < marker.margin);
    const isUnderAnother = outer && this.items[0].list !== marker.list;
    const depth = Math.max(marker.depth, isUnderAnother ? outer.depth + 1 : 0);
    this.items = [...this.items.filter((it) => it.depth < depth), { ...marker, depth }];
    return depth;
  }

  /** Takes in a paragraph that has no label, and gives the number of levels that it is set in. */
  indentAt(margin: number): number {
    this.items = this.items.filter((it) => margin > 0 && it.margin <= margin + SAME_MARGIN_TWIPS);
    const item = this.items.at(-1);
    return item ? item.depth + 1 : Math.max(0, Math.round((margin - this.usual) / LEVEL_TWIPS));
  }
}
