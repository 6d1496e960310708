// A link to an exhibit leads nowhere outside the dossier, so an export says in words what it led to.

import { exhibitAt, pageAt } from "../format/styles";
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
