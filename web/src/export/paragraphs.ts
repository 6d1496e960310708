// A text as styled paragraphs, for printing and for Word: one for each line, with every character.

import { type Format, formatsIn, type Style } from "../text/markdown";

export interface Run {
  text: string;
  styles: Style[];
  /** Whether it is the stars, hashes or the like that asked for a style. */
  isMark: boolean;
}

export interface Paragraph {
  /** From 1 to 6 for a heading, and otherwise 0. */
  level: number;
  isQuoted: boolean;
  runs: Run[];
}

// What is known of each character, as bits.
const STYLE_BITS: Record<Style, number> = { strong: 1, em: 2, code: 4, s: 8 };
const [MARK, QUOTED, LEVEL_SHIFT] = [16, 32, 6];

export function paragraphsOf(text: string): Paragraph[] {
  const bits = formatBits(text);
  let start = 0;
  return text.split("\n").map((line) => {
    const own = bits.subarray(start, (start += line.length + 1) - 1);
    // A carriage return before a line feed is part of the line's ending.
    const runs = runsOf(line.replace(/\r$/, ""), own);
    const all = own.reduce((all, bits) => all | bits, 0);
    return { level: all >> LEVEL_SHIFT, isQuoted: !!(all & QUOTED), runs };
  });
}

/** For a line of which the user has said that its stars and hashes are all formatting. */
export function withoutMarks(paragraph: Paragraph): Paragraph {
  return { ...paragraph, runs: paragraph.runs.filter(({ isMark }) => !isMark) };
}

function formatBits(text: string): Uint16Array {
  const bits = new Uint16Array(text.length);
  for (const format of formatsIn(text)) {
    const bit = bitOf(format);
    for (let at = format.from; at < format.to; at++) bits[at] |= bit;
  }
  return bits;
}

function bitOf(format: Format): number {
  switch (format.kind) {
    case "style":
      return STYLE_BITS[format.style];
    case "heading":
      return format.level << LEVEL_SHIFT;
    case "quotation":
      return QUOTED;
    case "mark":
      return MARK;
  }
}

function runsOf(line: string, bits: Uint16Array): Run[] {
  const runs: Run[] = [];
  for (let [from, to] = [0, 1]; to <= line.length; to++) {
    if (to < line.length && bits[to] === bits[from]) continue;
    const styles = (Object.keys(STYLE_BITS) as Style[]).filter((it) => bits[from] & STYLE_BITS[it]);
    runs.push({ text: visible(line.slice(from, to)), styles, isMark: !!(bits[from] & MARK) });
    from = to;
  }
  return runs;
}

/** Neither XML nor paper can carry control characters, so each becomes Unicode's picture of it. */
function visible(text: string): string {
  return text
    .replace(/[\0-\x08\x0b-\x1f]/g, (char) => String.fromCharCode(0x2400 + char.charCodeAt(0)))
    .replace(/[\ufffe\uffff]/g, "\ufffd");
}
