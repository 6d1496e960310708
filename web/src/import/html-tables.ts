// The column of each cell of a table, where cells can span columns and rows.

import { MOST_CELLS } from "../format/styles";
import { type Attributes, count } from "./dialects";

export class Grid {
  /** For each column, the first row that no cell from above reaches into. */
  private freeFrom: number[] = [];
  private row = 0;
  private column = 0;
  private firstRowWidth = 0;

  /** A browser copies a table from the cell where the selection began, and does not say which that was. */
  get mayLackItsStart(): boolean {
    return this.row === 2 && this.column > this.firstRowWidth && this.firstRowWidth > 0;
  }

  /** No cell reaches beyond the head, body or foot that it is in. */
  beginGroup() {
    this.freeFrom = [];
  }

  beginRow() {
    if (this.row === 1) this.firstRowWidth = this.column;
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
