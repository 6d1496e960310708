// An item can say at which number its list starts. When a line above it is made part of that list, the
// start must not stay behind, or two clauses would have one number.

import type { Text } from "@codemirror/state";
import type { Formatting, Span } from "./formatting";
import { countedItems, type Numbered } from "./numbering";
import { spellStyle } from "./styles";

/** Some new styles of paragraphs, and those that free each start which is no longer first in its list. */
export function withStartsPassedOn(text: Text, formatting: Formatting, styles: Span[]): Span[] {
  const restyled = new Set(styles.map(({ from }) => text.lineAt(from).number));
  const wasFirst = new Set<number>();
  for (const [line, { depth }, counter] of countedItems(text, formatting))
    if (counter.peek(depth) === 1 && !restyled.has(line)) wasFirst.add(line);

  const spans = [...styles];
  const set = (line: number, style: Numbered) => {
    const { from } = text.line(line);
    spans.push({ attribute: "paragraph", from, to: from + 1, value: spellStyle(style) });
  };
  /** For each depth, the line of the item that began the latest list. */
  const firsts: number[] = [];
  for (const [line, style, counter] of countedItems(text, formatting.set(styles))) {
    const { depth, start } = style;
    if (counter.peek(depth) === 1) firsts[depth] = line;
    else if (typeof start === "number" && wasFirst.has(line)) {
      const isLedByNew = restyled.has(firsts[depth]);
      if (isLedByNew && start !== 1) set(firsts[depth], style);
      if (isLedByNew || start === 1) set(line, { ...style, start: undefined });
    }
  }
  return spans;
}
