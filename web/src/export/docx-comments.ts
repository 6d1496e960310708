// Comments as Word's own, each on the words that it quotes. One in a footnote goes on the note's sign, since
// LibreOffice mixes up the footnotes of a file that has a comment in one.

import type { Text } from "@codemirror/state";
import type { Thread } from "../peer/types";
import { toUnits } from "../text/units";
import { nameOf } from "../words";
import { type Paragraph, type Run } from "./paragraphs";

const ORPHANED = "[The text that this comment was on has been deleted.]";

/** A reply is a comment of its own, on the same words. */
export interface WordComment {
  author: string;
  text: string;
}

/** All the paragraphs of a text, with runs that mark where each comment starts and ends. */
export function withComments(text: Text, paragraphs: Paragraph[], threads: Thread[]) {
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
  for (const { at, quote, former_quote, unquoted, remarks } of threads) {
    const start = toUnits(text, at);
    const { style } = paragraphAt(start);
    const sign = style.kind === "note" ? signs.get(style.label) : undefined;
    const orphaned = former_quote
      ? `[This comment was on words that have since been changed or deleted: “${former_quote}”]`
      : ORPHANED;
    // A footnote to which nothing refers is not exported, and would take its comments with it.
    const from = style.kind === "note" ? (sign ?? firstInBody) : start;
    const isQuoted =
      !!quote && style.kind !== "note" && text.sliceString(from, from + quote.length) === quote;
    const to = isQuoted
      ? endInBody(toUnits(text, at + [...quote].length + (unquoted ?? 0)))
      : from + Number(sign !== undefined);
    const where = sign === undefined ? "other words" : "words in this footnote";
    const caveat = isQuoted ? [] : [quote ? `[This comment is on ${where}: “${quote}”]` : orphaned];
    for (const { author, text } of remarks) {
      const number =
        comments.push({ author: nameOf(author), text: [...caveat, text].join("\n") }) - 1;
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
