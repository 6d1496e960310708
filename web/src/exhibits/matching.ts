// Where some words are in one exhibit, and the passage around each place.

import { fold, fromWholeWord, toWholeWord } from "../words";
import { BLANKED, blanked, type Row } from "./furniture";

const CONTEXT_CHARS = 70;
/** A figure, or a letter of a script that puts spaces between its words and breaks lines only there. */
const PARTED = String.raw`[[\p{L}\p{N}]--[\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{sc=Hang}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}]]`;
/** All but fractions and what is raised or lowered, whose plain forms would read as another figure. */
const LEVEL_TEXT = /[^\p{No}\u2070-\u209f]+/gu;
/** A longer phrase is looked for only as it is spaced. */
const LOOSE_CHARS = 500;
/** A long line is cut at spaces, so that a place in it is soon unfolded. */
const ROW = /\S.{0,2000}\S*/gu;

/** A match as it is written, with the words around it and the page or paragraph in which it begins. */
export type Passage = { part: number; before: string; text: string; after: string };

/** A stretch of the folded text. */
type Match = { from: number; to: number; part: number };
/** A row also has its words as they are written, and its places in the written and the folded text. */
type PlacedRow = Row & { text: string; at: number; foldedAt: number };

/** The pages or paragraphs of an exhibit, on one line. */
export class Searchable {
  private readonly rows: PlacedRow[] = [];
  /** Where each part starts and ends in the written text. */
  private readonly extents: [from: number, to: number][] = [];
  private readonly text: string;
  private readonly folded: string;
  /** The folded text with its furniture blanked, if it has any. */
  private readonly bare?: string;

  constructor(
    parts: string[],
    private readonly isPdf: boolean,
  ) {
    let [at, foldedAt] = [0, 0];
    for (const [part, words] of parts.entries()) {
      const [level, start] = [words.replace(LEVEL_TEXT, (it) => it.normalize("NFKC")), at];
      for (const [row] of level.matchAll(ROW)) {
        const text = row.replace(/\s+/g, " ").trim();
        const folded = fold(text);
        this.rows.push({ text, folded, part, at, foldedAt });
        [at, foldedAt] = [at + text.length + 1, foldedAt + folded.length + 1];
      }
      this.extents.push([start, at - 1]);
    }
    this.text = this.rows.map(({ text }) => text).join(" ");
    this.folded = this.rows.map(({ folded }) => folded).join(" ");
    const bare = blanked(this.rows, isPdf).join(" ");
    if (bare !== this.folded) this.bare = bare;
  }

  /**
   * The first so many matches. Several terms match where they stand together, and in any other page or
   * paragraph that has them all, at the rarest. If none has, though the whole does, each of the rarest counts.
   */
  passages(terms: string[], most: number): Passage[] {
    const matches = terms.length === 1 ? this.find(terms[0], most) : this.findAll(terms);
    return matches.slice(0, most).map((it) => this.quote(it));
  }

  private findAll(terms: string[]): Match[] {
    const found = terms.map((it) => this.find(it)).sort((one, other) => one.length - other.length);
    if (!found[0].length) return [];
    const together = this.find(terms.join(" "));
    const parts = found.map((matches) => new Set(matches.map(({ part }) => part)));
    const apart = found[0].filter(({ part }) => parts.every((it) => it.has(part)));
    return together.length || apart.length ? merged(together, apart) : found[0];
  }

  /** The words may be hyphenated at a line's end, and run past furniture. */
  private find(wanted: string, most = Infinity): Match[] {
    const isShort = wanted.length <= LOOSE_CHARS;
    const readings: [string | undefined, RegExp | false][] = [
      [this.folded, spelling(wanted, " ", isShort)],
      [this.bare, spelling(wanted, `[ ${BLANKED}]+`, isShort)],
      [this.folded, this.isPdf && isShort && looseSpelling(wanted)],
    ];
    let all: Match[] = [];
    for (const [text, pattern] of readings) {
      const matches: Match[] = [];
      for (const { 0: words, index: from } of text && pattern ? text.matchAll(pattern) : []) {
        const { part } = this.rowAt(from);
        if (matches.push({ from, to: from + words.length, part }) >= most) break;
      }
      all = merged(all, matches);
    }
    return all;
  }

  private quote(match: Match): Passage {
    const [from, to] = [this.unfolded(match.from), this.unfolded(match.to, true)];
    const [[start], [, end]] = [match.part, this.rowAt(match.to - 1).part].map(
      (it) => this.extents[it],
    );
    const before = this.text.slice(Math.max(start, from - CONTEXT_CHARS), from);
    const after = this.text.slice(to, Math.min(end, to + CONTEXT_CHARS));
    return {
      part: match.part,
      before: from - CONTEXT_CHARS > start ? fromWholeWord(before) : before,
      text: this.text.slice(from, to),
      after: to + CONTEXT_CHARS < end ? toWholeWord(after) : after,
    };
  }

  private rowAt(place: number): PlacedRow {
    return this.rows[firstWhere(this.rows.length, (nth) => this.rows[nth].foldedAt > place) - 1];
  }

  /** The place in the written text for one in the folded. An end takes in the accents of its last letter. */
  private unfolded(place: number, isEnd = false): number {
    const { text, at, foldedAt } = this.rowAt(place);
    const wanted = place - foldedAt;
    const length = (end: number) => fold(text.slice(0, end)).length;
    const offset = isEnd
      ? firstWhere(text.length, (end) => length(end) >= wanted)
      : firstWhere(text.length, (end) => length(end + 1) > wanted);
    return at + offset + (isEnd ? /^\p{M}*/u.exec(text.slice(offset))![0].length : 0);
  }
}

/** The least number below `end` from which on a test holds, or `end`. */
function firstWhere(end: number, holds: (at: number) => boolean): number {
  let [low, high] = [0, end];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (holds(middle)) high = middle;
    else low = middle + 1;
  }
  return low;
}

/** Both lists in order. Of those that overlap, the first is kept. */
function merged(one: Match[], other: Match[]): Match[] {
  const all = one.concat(other).sort((a, b) => a.from - b.from);
  let end = 0;
  return all.filter(({ from, to }) => from >= end && ((end = to), true));
}

function escaped(char: string): string {
  return `\\u{${char.codePointAt(0)!.toString(16)}}`;
}

/** Finds words with `gap` for each space, and perhaps with a hyphen and a gap between any two letters. */
function spelling(wanted: string, gap: string, mayBeHyphenated: boolean): RegExp {
  const letters = Array.from(wanted, (it) => (it === " " ? gap : escaped(it)));
  return new RegExp(letters.join(mayBeHyphenated ? `(?:(?:-|(?<=-))${gap})?` : ""), "gu");
}

/**
 * Finds words whatever spaces they have, since a PDF has none and its reader guesses them from the gaps.
 * In scripts that part their words, only whole words are found so.
 */
function looseSpelling(wanted: string): RegExp {
  const letters = Array.from(wanted.replaceAll(" ", ""), escaped);
  const edge = `(?!(?<=${PARTED})${PARTED})`;
  return new RegExp(`(?=${letters[0]})${edge}${letters.join(" ?")}${edge}`, "gv");
}
