// A document as Markdown. Every character that Markdown could take for formatting is escaped.

import type { Emphasis } from "../format/formatting";
import { indentOf, isInList, type Item, TAGS } from "../format/styles";
import { blocksOf, cellsOf, type Paragraph, type Run, visible, withoutNotes } from "./paragraphs";

const DELIMITERS: Partial<Record<Emphasis, string>> = { bold: "**", italic: "*", strike: "~~" };
const WORD_CHAR = /[\p{L}\p{N}]/u;

export function toMarkdown(paragraphs: Paragraph[]): string {
  const { body, notes } = withoutNotes(paragraphs);
  const definitions = [...notes].map(
    ([number, texts]) => `[^${number}]: ${texts.map(({ runs }) => inline(runs)).join("\n\n    ")}`,
  );
  return [...blocksOf(withoutGapsInLists(body), isInList).map(block), ...definitions]
    .filter((it) => it)
    .join("\n\n");
}

function block(paragraphs: Paragraph[]): string {
  const [{ style, runs }] = paragraphs;
  if (isInList(style)) return list(paragraphs);
  if (style.kind === "row") return table(paragraphs);
  if (style.kind === "heading") return `${"#".repeat(style.level)} ${inline(runs)}`;
  return (style.kind === "quote" ? "> " : "") + inline(runs);
}

/** Markdown has no empty paragraphs, so two lists with only those between them are written as one. */
function withoutGapsInLists(paragraphs: Paragraph[]): Paragraph[] {
  let followsItem = false;
  return paragraphs.filter(({ style, runs }) => {
    if (followsItem && style.kind === "plain" && !runs.length) return false;
    followsItem = isInList(style);
    return true;
  });
}

function list(items: Paragraph[]): string {
  /** Each item that the next could be inside, with the column at which its text starts. */
  let open: { depth: number; column: number; number?: number; stop: string; isEmpty: boolean }[] =
    [];
  const lines = items.map(({ style, number, runs }) => {
    if (style.kind === "plain") {
      // A blank line ends an item that has no words.
      open = open.filter(({ depth, isEmpty }) => depth < indentOf(style) && !isEmpty);
      return `\n${" ".repeat(open.at(-1)?.column ?? 0)}${inline(runs)}\n`;
    }
    const { depth } = style as Item;
    const above = open.find((it) => it.depth >= depth);
    open = open.filter((outer) => outer.depth < depth);
    // A reader counts on from the item above, unless another kind of stop begins a new list.
    const countsOn = above?.number !== undefined && number === above.number + 1;
    const stop = countsOn
      ? above.stop
      : above?.stop === "." && above.number !== undefined
        ? ")"
        : ".";
    const marker =
      " ".repeat(open.at(-1)?.column ?? 0) + (number === undefined ? "- " : `${number}${stop} `);
    // Straight after a line of text, only an item that has words and no number but 1 begins a list.
    const needsGap = open.length && !countsOn && ((number ?? 1) !== 1 || !runs.length);
    open.push({ depth, column: marker.length, number, stop, isEmpty: !runs.length });
    return (needsGap ? "\n" : "") + marker + inline(runs);
  });
  return lines.join("\n").replace(/^\n|\n$|(?<=\n\n)\n/g, "");
}

function table(paragraphs: Paragraph[]): string {
  const rows = paragraphs.map((row) => cellsOf(row).map(inline));
  const width = rows.reduce((most, { length }) => Math.max(most, length), 0);
  rows.splice(1, 0, Array(width).fill("---"));
  const line = (row: string[]) => Array.from({ length: width }, (_, index) => row[index] ?? "");
  return rows.map((row) => `| ${line(row).join(" | ")} |`).join("\n");
}

function inline(runs: Run[]): string {
  const parts = runs.map((run, index) => {
    if (run.note) return `[^${run.note.number}]`;
    const isAlone = [runs[index - 1], runs[index + 1]].every((it) => !it?.emphases.length);
    const words = run.reference?.reading ?? run.text;
    const characters = [...words];
    // Delimiters work only where they hug a word and touch no others. Tags work anywhere.
    const isHugged =
      isAlone && [characters[0], characters.at(-1)!].every((it) => WORD_CHAR.test(it));
    const areDelimited =
      isHugged &&
      run.emphases.every((it) => DELIMITERS[it]) &&
      (run.emphases.length < 2 || !run.emphases.includes("strike"));
    const wrap = (inner: string, emphasis: Emphasis) =>
      areDelimited
        ? DELIMITERS[emphasis] + inner + DELIMITERS[emphasis]
        : `<${TAGS[emphasis]}>${inner}</${TAGS[emphasis]}>`;
    const text = run.emphases.reduce(wrap, escape(visible(words)));
    return run.link ? `[${text}](<${run.link.replace(/[\\<>&|]/g, "\\$&")}>)` : text;
  });
  return parts
    .join("")
    .replace(/(?<=\[\^\d+\])[(:]|!(?=\[)/g, "\\$&")
    .replace(/^[-+=]|(?<=^\d+)[.)](?=\s|$)/, "\\$&")
    .replace(/^\s|\s$/g, entity);
}

function escape(text: string): string {
  return text.replace(/[\\`*_[\]<>&~|#^]/g, "\\$&").replace(/\t/g, entity);
}

function entity(char: string): string {
  return `&#${char.charCodeAt(0)};`;
}
