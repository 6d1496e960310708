// Which parts of a text are headings, quotations, bold or italic.
//
// A document is plain text, and nothing in it tells a star that means bold from a star in a pasted
// account number. So formatting only ever adds a style: no character is hidden, moved or replaced.

import { parser, Strikethrough } from "@lezer/markdown";

/** Links, HTML, lists and the rest would add no style, so they stay the characters that they are. */
const markdown = parser.configure([
  Strikethrough,
  {
    remove: [
      ...["LinkReference", "Link", "Image", "HTMLBlock", "HTMLTag", "Entity", "HardBreak"],
      ...["IndentedCode", "SetextHeading", "HorizontalRule", "BulletList", "OrderedList"],
    ],
  },
]);

export type Style = "strong" | "em" | "code" | "s";

const STYLES: Record<string, Style | undefined> = {
  StrongEmphasis: "strong",
  Emphasis: "em",
  InlineCode: "code",
  FencedCode: "code",
  Strikethrough: "s",
};

export type Format =
  | { kind: "style"; style: Style }
  | { kind: "heading"; level: number }
  | { kind: "quotation" }
  /** The stars, hashes and so on that asked for any of those. */
  | { kind: "mark" };

export type Stretch = Format & { from: number; to: number };

const WORD_CHAR = /[\p{L}\p{N}]/u;

/** The formatted stretches of a text, each before those that are inside it. */
export function formatsIn(text: string): Stretch[] {
  const stretches: Stretch[] = [];
  const isInWord = (from: number, to: number) =>
    WORD_CHAR.test(text.charAt(from - 1)) && WORD_CHAR.test(text.charAt(to));
  markdown.parse(text).iterate({
    enter({ name, from, to }) {
      const [style, level] = [STYLES[name], /^ATXHeading(\d)/.exec(name)?.[1]];
      if (style) {
        // As in 12**34**56, which nobody means as bold.
        if (isInWord(from, to)) return false;
        stretches.push({ kind: "style", style, from, to });
      } else if (level) {
        stretches.push({ kind: "heading", level: Number(level), from, to });
      } else if (name === "Blockquote") {
        stretches.push({ kind: "quotation", from, to });
      } else if (name.endsWith("Mark")) {
        const takesSpace = (name === "HeaderMark" || name === "QuoteMark") && text[to] === " ";
        stretches.push({ kind: "mark", from, to: to + Number(takesSpace) });
      }
    },
  });
  return stretches;
}
