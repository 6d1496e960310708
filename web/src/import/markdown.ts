// Formatted text from Markdown: CommonMark, with tables, striking through and footnotes.

import MarkdownIt from "markdown-it";
// @ts-expect-error The plugin has no types.
import footnotes from "markdown-it-footnote";
import type { Imported } from "./builder";
import { fromHtml } from "./html";
import type { Loss } from "./losses";

/** The tags that an export uses where Markdown's own marks would not work. Any other stays as text. */
const FORMATTING_TAG = /^<\/?(strong|em|u|s|code)>$/;

const markdown = new MarkdownIt({ html: true }).disable("html_block").use(footnotes);
const { escapeHtml } = markdown.utils;
markdown.renderer.rules.html_inline = (tokens, index) => {
  const { content } = tokens[index];
  return FORMATTING_TAG.test(content) ? content : escapeHtml(content);
};
markdown.renderer.rules.text = (tokens, index) =>
  `<span style="white-space: pre-wrap">${escapeHtml(tokens[index].content)}</span>`;

type Token = ReturnType<typeof markdown.parse>[number];

/** What the parser has learnt of the definitions in a text. */
interface Definitions {
  /** The number of each footnote, which is negative if nothing refers to it. */
  footnotes?: { refs?: Record<string, number> };
}

export function fromMarkdown(source: string): Imported {
  const definitions = {};
  const tokens = markdown.parse(source, definitions);
  keepNumbers(tokens);
  const html = markdown.renderer.render(tokens, markdown.options, definitions);
  const { text, spans, losses } = fromHtml(html);
  const dropped = [...surplusCells(tokens, source), ...unusedNotes(definitions)];
  return { text, spans, losses: [...losses, ...dropped] };
}

/** Gives each item the number that is written, unless it repeats the last, which means "the next". */
function keepNumbers(tokens: Token[]) {
  const latest: (string | undefined)[] = [];
  for (const token of tokens) {
    const { type, level, info: written } = token;
    if (type === "ordered_list_open") latest[level + 1] = undefined;
    if (type !== "list_item_open" || !written) continue;
    if (written !== latest[level]) token.attrSet("value", written);
    latest[level] = written;
  }
}

/** The parser drops the cells of a row that has more than there are headings. */
function surplusCells(tokens: Token[], source: string): Loss[] {
  const lines = source.split(/\r\n?|\n/);
  return tokens.flatMap(({ type, map }, index) => {
    if (type !== "tr_open" || !map) return [];
    let kept = 0;
    while (/^t[dh]_open$/.test(tokens[index + 1 + 3 * kept].type)) kept++;
    const cells = lines[map[0]].replace(/^[\s>]*\|?/, "").split(/(?<!\\)\|/);
    const after = cells.slice(0, kept).join(" ").trim();
    return cells.slice(kept).join("").trim() ? [{ what: "a cell with no heading", after }] : [];
  });
}

function unusedNotes({ footnotes }: Definitions): Loss[] {
  const unused = Object.entries(footnotes?.refs ?? {}).filter(([, number]) => number < 0);
  return unused.map(([name]) => ({ what: `footnote ${name.slice(1)}, to which nothing refers` }));
}
