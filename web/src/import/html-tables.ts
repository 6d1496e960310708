// The column of each cell of a table, where cells can span columns and rows.

import { MOST_CELLS } from "../format/styles";
import { type Attributes, count } from "./dialects";

export class Grid {
  /** For each column, the first row that no cell from above reaches into. */
  private freeFrom: number[] = [];
  private row = 0;
  private column = 0;

  /** No cell reaches beyond the head, body or foot that it is in. */
  beginGroup() {
    this.freeFrom = [];
  }

  beginRow() {
    [this.row, this.column] = [this.row + 1, 0];
  }

  /** The column in which the next cell begins. */
  place({ colspan, rowspan }: Attributes): number {
    while (this.freeFrom[this.column] > this.row) this.column++;
    const [first, width] = [this.column, Math.min(count(colspan) || 1, MOST_CELLS)];
    // A span of no rows lasts to the end of the group.
    const end = this.row + ((count(rowspan) ?? 1) || Infinity);
    for (; this.column < first + width; this.column++)
      if (this.column < MOST_CELLS) this.freeFrom[this.column] = end;
    return first;
  }
}
