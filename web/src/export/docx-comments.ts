// Comments as Word's own, each on the words that it quotes.

import type { Text } from "@codemirror/state";
import type { Thread } from "../peer/types";
import { toUnits } from "../text/units";
import { nameOf } from "../words";
import { isStrayNote, type Paragraph, type Run } from "./paragraphs";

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
  // The body and each footnote are apart in the file, and a comment must end where it starts.
  const partAt = (at: number) => {
    const { style } = marked[text.lineAt(at).number - 1];
    return style.kind === "note" ? JSON.stringify(style) : "";
  };
  const endInSamePart = (from: number, end: number) => {
    let to = end;
    while (partAt(to) !== partAt(from)) to = text.lineAt(to).from - 1;
    return to;
  };
  const firstShown = text.line(
    Math.max(
      0,
      marked.findIndex((it) => !isStrayNote(it)),
    ) + 1,
  ).from;
  for (const { at, quote, former_quote, unquoted, remarks } of threads) {
    const start = toUnits(text, at);
    // A footnote to which nothing refers is not exported, and would take its comments with it.
    const isLeftOut = isStrayNote(marked[text.lineAt(start).number - 1]);
    const from = isLeftOut ? firstShown : start;
    const isQuoted = !!quote && !isLeftOut && text.sliceString(from, from + quote.length) === quote;
    const end = isQuoted ? toUnits(text, at + [...quote].length + (unquoted ?? 0)) : from;
    const to = endInSamePart(from, end);
    const orphaned = former_quote
      ? `[This comment was on words that have since been changed or deleted: “${former_quote}”]`
      : ORPHANED;
    const caveat = isQuoted
      ? []
      : [quote ? `[This comment is on other words: “${quote}”]` : orphaned];
    for (const { author, text } of remarks) {
      const number =
        comments.push({ author: nameOf(author), text: [...caveat, text].join("\n") }) - 1;
      mark(from, { number, isEnd: false });
      mark(to, { number, isEnd: true });
    }
  }
  return { paragraphs: marked, comments };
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
