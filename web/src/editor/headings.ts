// The headings of the text on screen.

import type { EditorState } from "@codemirror/state";
import type { Formatting } from "../format/formatting";
import { styledLines } from "../format/numbering";
import { formattingOf } from "./state";

export interface Heading {
  level: number;
  text: string;
  start: number;
}

/** Any change to the text makes a new `Formatting`, so that stands for the whole document. */
const found = new WeakMap<Formatting, Heading[]>();

/** Those that have any words. While nothing changes, it is the same array. */
export function headingsOf(state: EditorState): Heading[] {
  const formatting = formattingOf(state);
  if (!found.has(formatting)) {
    const headings = styledLines(state.doc, formatting).flatMap(([number, style]) => {
      if (style.kind !== "heading") return [];
      const { text, from: start } = state.doc.line(number);
      return text.trim() ? { level: style.level, text, start } : [];
    });
    found.set(formatting, headings);
  }
  return found.get(formatting)!;
}
