// Comments as Word's own, each on the words that it quotes. One in a footnote goes on the note's sign, since
// LibreOffice mixes up the footnotes of a file that has a comment in one.

import type { Text } from "@codemirror/state";
import type { Claim, Person, Thread } from "../peer/types";
import { toUnits } from "../text/units";
import { nameOf, shorten } from "../words";
import { type Paragraph, type Run } from "./paragraphs";

const ORPHANED = "[The text that this comment was on has been deleted.]";
const QUOTED_CHARS = 160;

/** A reply is a comment of its own, on the same words. */
export interface WordComment {
  by: Claim;
  text: string;
  /** The number of the comment that it replies to. */
  parent?: number;
}

/** A comment and its replies, on a stretch of the text. */
export interface Commented {
  from: number;
  to: number;
  /** What to say first, if those are not the words that it was made on. */
  caveat?: string;
  remarks: { by: Claim; text: string }[];
}

interface Signed {
  author: Person;
  claimed_author?: string | null;
  claimed_at_s?: number | null;
}

/** A name that a file claimed goes out as it came in. */
export function claimFor({ author, claimed_author, claimed_at_s }: Signed): Claim {
  return { name: claimed_author ?? nameOf(author), at_s: claimed_at_s };
}

export function commented(text: Text, thread: Thread): Commented {
  const { at, quote, former_quote, unquoted } = thread;
  const from = toUnits(text, at);
  const remarks = thread.remarks.map((it) => ({ by: claimFor(it), text: it.text }));
  if (quote && text.sliceString(from, from + quote.length) === quote)
    return { from, to: toUnits(text, at + [...quote].length + (unquoted ?? 0)), remarks };
  const orphaned = former_quote
    ? `[This comment was on words that have since been changed or deleted: “${former_quote}”]`
    : ORPHANED;
  const caveat = quote ? `[This comment is on other words: “${quote}”]` : orphaned;
  return { from, to: from, caveat, remarks };
}

/** All the paragraphs of a text, with runs that mark where each comment starts and ends. */
export function withComments(text: Text, paragraphs: Paragraph[], threads: Commented[]) {
  const [marked, comments] = [paragraphs.map((it) => ({ ...it })), [] as WordComment[]];
  const mark = (at: number, comment: Run["comment"]) => {
    const { number, from } = text.lineAt(at);
    const paragraph = marked[number - 1];
    paragraph.runs = withRun(paragraph.runs, at - from, { text: "", emphases: [], comment });
  };
  const paragraphAt = (at: number) => marked[text.lineAt(at).number - 1];
  const endInBody = (end: number) => {
    let to = end;
    while (paragraphAt(to).style.kind === "note") to = text.lineAt(to).from - 1;
    return to;
  };
  const signs = signsOfNotes(text, paragraphs);
  const firstInBody = text.line(
    Math.max(
      0,
      marked.findIndex((it) => it.style.kind !== "note"),
    ) + 1,
  ).from;
  for (const { from: start, to: end, caveat, remarks } of threads) {
    const { style } = paragraphAt(start);
    const isInNote = style.kind === "note";
    const sign = isInNote ? signs.get(style.label) : undefined;
    // A footnote to which nothing refers is not exported, and would take its comments with it.
    const from = isInNote ? (sign ?? firstInBody) : start;
    const to = isInNote ? from + Number(sign !== undefined) : endInBody(end);
    const where = sign === undefined ? "other words" : "words in this footnote";
    const quote = shorten(text.sliceString(start, end), QUOTED_CHARS);
    const opening = caveat ?? (isInNote ? `[This comment is on ${where}: “${quote}”]` : []);
    const first = comments.length;
    for (const { by, text } of remarks) {
      const [number, said] = [comments.length, [opening, text].flat().join("\n")];
      comments.push({ by, text: said, parent: number > first ? first : undefined });
      mark(from, { number, isEnd: false });
      mark(to, { number, isEnd: true });
    }
  }
  return { paragraphs: marked, comments };
}

/** Where the body first refers to each footnote, by its label. */
function signsOfNotes(text: Text, paragraphs: Paragraph[]): Map<string, number> {
  const signs = new Map<string, number>();
  for (const [index, { style, runs }] of paragraphs.entries()) {
    let at = text.line(index + 1).from;
    for (const { text, note } of style.kind === "note" ? [] : runs) {
      if (note && !signs.has(note.label)) signs.set(note.label, at);
      at += text.length;
    }
  }
  return signs;
}

/** Puts a run in at an offset, after any empty ones that are there. */
function withRun(runs: Run[], offset: number, added: Run): Run[] {
  let rest = offset;
  for (const [index, run] of runs.entries()) {
    if (rest < run.text.length) {
      const [before, after] = [run.text.slice(0, rest), run.text.slice(rest)];
      const first = before ? [{ ...run, text: before }] : [];
      return runs.toSpliced(index, 1, ...first, added, { ...run, text: after });
    }
    rest -= run.text.length;
  }
  return [...runs, added];
}
