// A table's style can give a look of their own to its headings, its totals and every other row.

import type { Element } from "./docx-xml";

/** Where a cell is among the rows, or among the cells of its row. */
export interface Position {
  index: number;
  count: number;
}

/** Older files switch the regions on by these bits of one number. */
const BITS = {
  firstRow: 0x20,
  lastRow: 0x40,
  firstColumn: 0x80,
  lastColumn: 0x100,
  noHBand: 0x200,
  noVBand: 0x400,
};
/** What Word takes a table that does not say to have: headings above and beside, and banded rows. */
const USUAL_LOOK = "04A0";

/** The regions that a cell is in, as a style names them. Each prevails over those after it. */
export function regionsOf(table: Element, styles: Element[], row: Position, cell: Position) {
  const look = table.child("w:tblPr")?.child("w:tblLook")?.attributes ?? { "w:val": USUAL_LOOK };
  const isOn = (name: keyof typeof BITS) =>
    look[`w:${name}`]
      ? /^(1|true|on)$/.test(look[`w:${name}`]!)
      : !!(parseInt(look["w:val"] ?? "0", 16) & BITS[name]);
  const [top, left] = [isOn("firstRow") && !row.index, isOn("firstColumn") && !cell.index];
  const bottom = isOn("lastRow") && row.index === row.count - 1;
  const right = isOn("lastColumn") && cell.index === cell.count - 1;
  const band = (index: number, sizeName: string) => {
    const size = [table, ...styles].map((it) => it.value("w:tblPr", sizeName)).find((it) => it);
    return `band${1 + (Math.floor(index / (Number(size) || 1)) % 2)}`;
  };
  const across = band(row.index - Number(isOn("firstRow")), "w:tblStyleRowBandSize");
  const down = band(cell.index - Number(isOn("firstColumn")), "w:tblStyleColBandSize");
  const regions = {
    nwCell: top && left,
    neCell: top && right,
    swCell: bottom && left,
    seCell: bottom && right,
    firstRow: top,
    lastRow: bottom,
    firstCol: left,
    lastCol: right,
    [`${across}Horz`]: !isOn("noHBand") && !top && !bottom,
    [`${down}Vert`]: !isOn("noVBand") && !left && !right,
    wholeTable: true,
  };
  return Object.keys(regions).filter((name) => regions[name]);
}
