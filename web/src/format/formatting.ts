// A document's formatting, which is kept beside its text and never in it.
//
// It goes by slot. Slot 0 is the start of the document, and slot n + 1 is the UTF-16 unit at position
// n. So the paragraph that starts at position n has its style in slot n.

import type { ChangeDesc } from "@codemirror/state";
import type { Attribute } from "../peer/types";
import { type Direction, isDirection } from "../text/direction";
import { type Run, Runs, type Stretch } from "./runs";

export const EMPHASES = ["bold", "italic", "underline", "strike", "code"] as const;
export const ATTRIBUTES = [
  "paragraph",
  ...EMPHASES,
  "link",
  "note",
  "direction",
  "anchor",
] as const;
export type Emphasis = (typeof EMPHASES)[number];
/** The value that turns an emphasis on. */
export const ON = "1";

/** An empty value removes the attribute. */
export interface Span extends Stretch {
  attribute: Attribute;
}

/** Some text with its formatting, apart from any document. */
export interface RichText {
  text: string;
  spans: Span[];
}

export class Formatting {
  private constructor(readonly runs: Readonly<Record<Attribute, Runs>>) {}

  /** No formatting, for a text of this length. */
  static plain(length: number): Formatting {
    const runs = ATTRIBUTES.map((attribute) => [attribute, Runs.blank(length + 1)]);
    return new Formatting(Object.fromEntries(runs));
  }

  at(attribute: Attribute, slot: number): string {
    return this.runs[attribute].at(slot);
  }

  /** The direction that is set for the line or the cell between two positions, if one is. */
  direction(from: number, to: number): Direction | undefined {
    return this.runs.direction
      .between(from + 1, to + 1)
      .map(({ value }) => value)
      .find(isDirection);
  }

  /** The values in a range of slots, the empty ones included. */
  spans(from: number, to: number, attributes: readonly Attribute[] = ATTRIBUTES): Span[] {
    return attributes.flatMap((attribute) =>
      this.runs[attribute].between(from, to).map((stretch) => ({ ...stretch, attribute })),
    );
  }

  /** The formatting after a change of text. New text gets what the peer will most likely give it. */
  map(changes: ChangeDesc): Formatting {
    if (changes.empty) return this;
    const runs = { ...this.runs };
    changes.iterChangedRanges((oldFrom, oldTo, from, to) => {
      for (const attribute of ATTRIBUTES) {
        const value = this.inherited(attribute, oldFrom);
        const inserted = [{ length: to - from, value }];
        runs[attribute] = runs[attribute].replace(from + 1, from + 1 + oldTo - oldFrom, inserted);
      }
    });
    return new Formatting(runs);
  }

  /** Later spans prevail. */
  set(spans: readonly Span[]): Formatting {
    if (!spans.length) return this;
    const runs = { ...this.runs };
    for (const { attribute, from, to, value } of spans)
      runs[attribute] = runs[attribute].replace(from, to, [{ length: to - from, value }]);
    return new Formatting(runs);
  }

  /** Gives some ranges exactly these spans, which ascend. If that changes nothing, returns this. */
  correct(ranges: readonly number[][], spans: readonly Span[]): Formatting {
    const runs = { ...this.runs };
    for (const attribute of ATTRIBUTES) {
      const own = spans.filter((span) => span.attribute === attribute);
      let next = 0;
      for (const [from, to] of ranges) {
        const wanted: Run[] = [];
        let done = from;
        for (; next < own.length && own[next].from < to; done = own[next++].to) {
          const { from: start, to: end, value } = own[next];
          if (start > done) wanted.push({ length: start - done, value: "" });
          wanted.push({ length: end - start, value });
        }
        if (to > done) wanted.push({ length: to - done, value: "" });
        if (!areSame(runs[attribute].between(from, to), wanted))
          runs[attribute] = runs[attribute].replace(from, to, wanted);
      }
    }
    return ATTRIBUTES.every((it) => runs[it] === this.runs[it]) ? this : new Formatting(runs);
  }

  private inherited(attribute: Attribute, position: number): string {
    if (attribute === "paragraph" || attribute === "note") return "";
    const before = this.at(attribute, position);
    const grows = EMPHASES.some((it) => it === attribute);
    return grows || before === this.at(attribute, position + 1) ? before : "";
  }
}

/** What is left of some spans after a change. Text that is inserted at either end stays outside. */
export function mapSpans(spans: readonly Span[], changes: ChangeDesc): Span[] {
  const map = (slot: number, side: number) => slot && changes.mapPos(slot - 1, side) + 1;
  const mapped = spans.map((span) => ({ ...span, from: map(span.from, 1), to: map(span.to, -1) }));
  return mapped.filter(({ from, to }) => from < to);
}

export function shiftSpans(spans: readonly Span[], by: number): Span[] {
  return spans.map((span) => ({ ...span, from: span.from + by, to: span.to + by }));
}

function areSame(stretches: Stretch[], runs: Run[]): boolean {
  const isSame = ({ from, to, value }: Stretch, index: number) =>
    value === runs[index].value && to - from === runs[index].length;
  return stretches.length === runs.length && stretches.every(isSame);
}
