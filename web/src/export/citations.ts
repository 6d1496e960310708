// A link to an exhibit leads nowhere outside the dossier, so an export says in words what it led to.

import type { Text } from "@codemirror/state";
import { exhibitAt, pageAt } from "../format/styles";
import type { Hunk } from "../review/differences";
import type { Paragraph, Run } from "./paragraphs";

/** The name of each exhibit, by its id. */
export type Names = Map<string, string>;

/** The same paragraphs, with such as " [Deed.pdf, p. 12]" after each link to an exhibit that has a name. */
export function withCitations(paragraphs: Paragraph[], names: Names): Paragraph[] {
  return paragraphs.map((paragraph) => ({
    ...paragraph,
    runs: paragraph.runs.flatMap((run, nth, runs) => {
      const text = citationAfter(runs, nth, names);
      const emphases = run.emphases.filter((it) => it === "strike");
      return text ? [run, { text, emphases, revision: run.revision }] : run;
    }),
  }));
}

/** The same for a document's plain text, each of whose lines is one of the paragraphs. */
export function citedText(text: string, paragraphs: Paragraph[], names: Names): string {
  const cited = withCitations(paragraphs, names);
  const lines = text.split("\n").map((line, nth) => {
    const hasAny = cited[nth] && cited[nth].runs.length > paragraphs[nth].runs.length;
    return hasAny ? wordsOf(cited[nth].runs) + (line.endsWith("\r") ? "\r" : "") : line;
  });
  return lines.join("\n");
}

/** Where the citations are in a text that has them, and where they would go in the document. */
export function citationsIn(text: Text, paragraphs: Paragraph[], names: Names) {
  const all: (Hunk & { insert: string })[] = [];
  let growth = 0;
  for (const [index, { runs }] of paragraphs.entries()) {
    let from = text.line(index + 1).from;
    for (const [nth, run] of runs.entries()) {
      const insert = citationAfter(runs, nth, names);
      from += run.text.length;
      const start = from + growth;
      if (insert) all.push({ from, to: from, start, end: start + insert.length, insert });
      growth += insert.length;
    }
  }
  return all;
}

function wordsOf(runs: Run[]): string {
  return runs.map(({ text }) => text).join("");
}

/** Nothing, unless a link to an exhibit ends with this run. */
function citationAfter(runs: Run[], nth: number, names: Names): string {
  const { link = "" } = runs[nth];
  const name = names.get(exhibitAt(link) ?? "");
  if (!name || runs.slice(nth + 1).find(({ text }) => text)?.link === link) return "";
  const start = runs.findLastIndex((it, at) => at < nth && it.text && it.link !== link) + 1;
  const [words, page] = [wordsOf(runs.slice(start, nth + 1)), pageAt(link)];
  const [says, said] = [[name, page && `p. ${page}`].filter(Boolean).join(", "), words.trim()];
  const citation = ` [${said === name ? `p. ${page}` : says.replaceAll("\t", " ")}]`;
  // An export that has been imported again has its citations already.
  return said === says || wordsOf(runs.slice(nth + 1)).startsWith(citation) ? "" : citation;
}
