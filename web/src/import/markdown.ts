// Formatted text from Markdown: CommonMark, with tables, striking through and footnotes.

import MarkdownIt from "markdown-it";
// @ts-expect-error The plugin has no types.
import footnotes from "markdown-it-footnote";
import { exhibitAt, safeAddress } from "../format/styles";
import type { Imported } from "./builder";
import { fromHtml } from "./html";
import { type Loss, PLACE_CHARS } from "./losses";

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
  /** The address that each label stands for. */
  references?: Record<string, { href: string }>;
}

export function fromMarkdown(source: string): Imported {
  const definitions = {};
  const tokens = markdown.parse(source, definitions);
  keepNumbers(tokens);
  const html = markdown.renderer.render(tokens, markdown.options, definitions);
  const { text, spans, losses } = fromHtml(html);
  const dropped = [
    ...surplusCells(tokens, source),
    ...unusedNotes(definitions),
    ...repeatedNotes(source),
    ...unusedLabels(tokens, definitions),
    ...lostAsterisks(tokens),
    ...asides(tokens),
  ];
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

function repeatedNotes(source: string): Loss[] {
  const names = Array.from(source.matchAll(/^ {0,3}\[\^([^\s\]]+)\]:/gm), ([, name]) => name);
  const seen = new Set<string>();
  const repeated = names.filter((name) => seen.has(name) || !seen.add(name));
  return repeated.map((name) => ({ what: `all but the last text of footnote ${name}` }));
}

/** A line such as "[Price]: £400" is taken to define the address of a link, and is not shown. */
function unusedLabels(tokens: Token[], { references = {} }: Definitions): Loss[] {
  const inline = tokens.flatMap(({ children }) => children ?? []);
  const used = new Set(inline.map((it) => it.attrGet("href") ?? it.attrGet("src")));
  const unused = Object.entries(references).filter(([, { href }]) => !used.has(href));
  return unused.map(([label]) => ({ what: `the line “[${label}]: …”, to which no link refers` }));
}

/** The parser takes the (a) of "[4](a)" for an address, and shows neither a link's title nor a fence's words. */
function asides(tokens: Token[]): Loss[] {
  const lost = (what: string, words: string) => ({
    what: `“${words.slice(0, PLACE_CHARS).toWellFormed()}”, which Markdown takes for ${what}`,
  });
  return tokens.flatMap(({ type, info, children }) => {
    if (type === "fence") return /\S\s+\S/.test(info) ? [lost("the name of a language", info)] : [];
    const links = (children ?? []).filter((it) => it.type === "link_open");
    return links.flatMap((link) => {
      const [address, title] = ["href", "title"].map((it) => String(link.attrGet(it) ?? ""));
      const isKept = !address || safeAddress(address) || exhibitAt(address);
      return [
        isKept ? [] : lost("an address", markdown.normalizeLinkText(address)),
        title ? lost("the title of a link", title) : [],
      ].flat();
    });
  });
}

/** The parser reads 12*34*56 as 123456, with the middle in italics. */
function lostAsterisks(tokens: Token[]): Loss[] {
  return tokens.flatMap(({ children }) =>
    (children ?? []).flatMap(({ type }, index, all) => {
      const [before, after] = [all[index - 1]?.content ?? "", all[index + 1]?.content ?? ""];
      const joins = type === "em_open" && /\d$/.test(before) && /^\d/.test(after);
      const place = before.slice(-PLACE_CHARS).toWellFormed();
      return joins ? [{ what: "an asterisk between two figures", after: place }] : [];
    }),
  );
}
