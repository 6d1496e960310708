// The words of a PDF's page in the order of reading, from the pieces in which they were painted.

import type { TextItem } from "pdfjs-dist/types/src/display/api";
import { LEFTWARD, RIGHTWARD } from "../text/direction";

/** TeX paints an accent by itself, and then its letter under it. */
const FREE_ACCENT = /([¨´¯¸ˆˇ˘-˝]|(?<=\p{L})`) ?(\p{L})/gu;
/** Unicode gives the combining forms of the others. */
const COMBINING: Record<string, string | undefined> = { "`": "\u0300", ˆ: "\u0302", ˇ: "\u030c" };
/** A wider gap than this parts two words. */
const SPACE_EMS = 0.2;

export function wordsOf(pieces: TextItem[]): string {
  const lines: TextItem[][] = [[]];
  for (const piece of pieces) {
    if (piece.str) lines.at(-1)!.push(piece);
    if (piece.hasEOL) lines.push([]);
  }
  const accented = (_: string, accent: string, letter: string) =>
    letter + (COMBINING[accent] ?? accent.normalize("NFKD").trim());
  return lines
    .map((line) => joined(inOrder(line)))
    .join("\n")
    .replace(FREE_ACCENT, accented);
}

function joined(pieces: TextItem[]): string {
  return pieces.map(({ str }) => str).join("");
}

/** The letters of each piece are in order already, but the pieces of Arabic or Hebrew may be painted in any. */
function inOrder(line: TextItem[]): TextItem[] {
  const [leftward, rightward] = [LEFTWARD, RIGHTWARD].map(
    (it) => () => joined(line).split(it).length - 1,
  );
  if (!leftward()) return line;
  const isLeftward = leftward() >= rightward();
  const along = ({ transform: [a, b, , , x, y] }: TextItem) => (a * x + b * y) / Math.hypot(a, b);
  // Where the painting jumps back, pdf.js sees no space.
  const pieces = line
    .toSorted((one, other) => along(one) - along(other))
    .flatMap((piece, nth, all) => {
      const gap = nth && along(piece) - along(all[nth - 1]) - all[nth - 1].width;
      return gap > SPACE_EMS * piece.height ? [{ ...piece, str: " " }, piece] : piece;
    });
  if (isLeftward) pieces.reverse();
  const ways = pieces.map(({ str }) =>
    LEFTWARD.test(str)
      ? "<"
      : RIGHTWARD.test(str)
        ? ">"
        : /\p{N}/u.test(str)
          ? "1"
          : str.trim()
            ? "."
            : " ",
  );
  const contrary = isLeftward ? /(1[1. ]*)?>([^<]*[>1])?|1([1.]*1)?/g : /<([^>]*<)?/g;
  for (const {
    0: { length },
    index,
  } of ways.join("").matchAll(contrary))
    pieces.splice(index, length, ...pieces.slice(index, index + length).reverse());
  return pieces;
}
