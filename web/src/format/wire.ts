// Formatting as the peer takes it: in code points, and with each value listed once.

import type { Text } from "@codemirror/state";
import type { Formats } from "../peer/types";
import { toPoints, toUnits } from "../text/units";
import { Formatting, type Span } from "./formatting";

export function toFormats(text: Text, spans: readonly Span[]): Formats {
  const indexes = new Map<string, number>();
  const convert = (slot: number) => slot && toPoints(text, slot - 1) + 1;
  const numbered = spans.map(({ attribute, from, to, value }) => {
    if (!indexes.has(value)) indexes.set(value, indexes.size);
    return { attribute, from: convert(from), to: convert(to), value: indexes.get(value)! };
  });
  return { values: [...indexes.keys()], spans: numbered };
}

export function toSpans(text: Text, { values, spans }: Formats): Span[] {
  return spans.map(({ attribute, from, to, value }) => ({
    attribute,
    from: toSlot(text, from),
    to: toSlot(text, to),
    value: values[value],
  }));
}

/** A slot of the peer's as one of the browser's. */
export function toSlot(text: Text, slot: number): number {
  return slot && toUnits(text, slot - 1) + 1;
}

/** The formatting of a whole document. */
export function toFormatting(text: Text, formats: Formats): Formatting {
  return Formatting.plain(text.length).correct([[0, text.length + 1]], toSpans(text, formats));
}
