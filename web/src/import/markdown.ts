// Formatted text from Markdown: CommonMark, with tables, striking through and footnotes.

import MarkdownIt from "markdown-it";
// @ts-expect-error The plugin has no types.
import footnotes from "markdown-it-footnote";
import { fromHtml, type Imported } from "./html";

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

export function fromMarkdown(source: string): Imported {
  return fromHtml(markdown.render(source));
}
