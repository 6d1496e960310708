// Whether a floating drawing, such as a logo, is surely clear of a picture that is in line with the text.

import type { Box, Reach } from "./docx-shapes";
import type { Element } from "./docx-xml";

export const TWIPS_PER_POINT = 20;

/** What is known of the picture's place, in points. What is not is NaN. */
export interface Place {
  /** The least by which it lies below the top of the drawing's paragraph. It is negative if it comes before that. */
  drop: number;
  /** How far its right edge is from the left margin. */
  end: number;
}

/** Whether the drawing with this box misses the picture, on the pages of every section. */
export function isClear([across, down]: Box, { drop, end }: Place, sections: Element[]): boolean {
  const hangsOnParagraph = typeof down.origin === "object";
  if (hangsOnParagraph && (drop < 0 ? down.start >= 0 : down.start + down.size <= drop))
    return true;
  const isClearIn = (section: Element) => {
    const points = (name: string, attribute: string) =>
      Number(section.child(name)?.attributes[`w:${attribute}`]) / TWIPS_PER_POINT;
    const [width, height] = ["w", "h"].map((it) => points("w:pgSz", it));
    const [left, right, top, bottom, gutter] = ["left", "right", "top", "bottom", "gutter"].map(
      (it) => Math.abs(points("w:pgMar", it)),
    );
    const y = startOnPage(down, height, top, bottom);
    // Facing pages may have their margins the other way round.
    const isBeside = ([before, after]: number[]) => {
      const x = startOnPage(across, width, before, after);
      return !gutter && end >= 0 && (x + across.size <= before || x >= before + end);
    };
    return (
      y + down.size <= top + Math.max(0, drop || 0) ||
      y >= height - bottom ||
      [
        [left, right],
        [right, left],
      ].every(isBeside)
    );
  };
  return sections.length > 0 && sections.every(isClearIn);
}

/** How far from the edge of a page, of some length between two margins, a reach begins. */
function startOnPage(
  { origin, start, size, side }: Reach,
  length: number,
  before: number,
  after: number,
): number {
  if (!/^(page|margin|column)$/.test(`${origin}`)) return NaN;
  const [from, to] = origin === "page" ? [0, length] : [before, length - after];
  if (!side) return from + start;
  const share = { left: 0, top: 0, center: 0.5, right: 1, bottom: 1 }[side] ?? NaN;
  return from + share * (to - from - size);
}
