// Random contracts: clauses of every form, references among them, page breaks and perhaps a header.

import type { RichText, Span } from "../../src/format/formatting";
import { dice } from "./dice";

const LINES = 14;

export function contract(seed: number): RichText {
  const [roll, spans, anchors] = [dice(seed), [] as Span[], [] as string[]];
  let [text, depth, dotted] = ["", 0, roll(3)];
  const add = (words: string, style: string, anchor?: string) => {
    const from = text.length + Number(!!text);
    text += (text && "\n") + words;
    spans.push({ attribute: "paragraph", from, to: from + 1, value: style });
    if (anchor)
      spans.push({ attribute: "anchor", from: from + 1, to: text.length + 1, value: anchor });
  };
  add("Without prejudice", roll(2) ? "header" : "");
  for (let line = 0; line < LINES; line++) {
    depth = line && roll(3) ? Math.min(4, depth + roll(2)) : roll(depth + 1);
    if (!depth && !roll(4)) dotted = roll(3);
    if (line && !roll(8)) add("", "break");
    const follows = line && !roll(8) ? (add("Prose", ""), " +") : "";
    const start = follows || (roll(12) ? "" : ` ${1 + roll(9)}`);
    anchors.push(String(10 ** 11 + line));
    add(
      `Clause ${line}`,
      `number ${depth}${depth && depth <= dotted ? "." : ""}${start}`,
      anchors.at(-1),
    );
  }
  for (const form of ["", "", " short"]) {
    add("See §", "");
    const value = `#${anchors[roll(LINES)]}${form}`;
    spans.push({ attribute: "link", from: text.length, to: text.length + 1, value });
  }
  return { text, spans };
}
