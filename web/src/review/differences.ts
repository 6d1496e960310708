// Two formatted texts, the stretches in which they differ, and the suggestions that would make one of the other.

import { EMPHASES, Formatting, type RichText, shiftSpans, type Span } from "../format/formatting";
import { parseStyle, spellStyle } from "../format/styles";
import type { Claim } from "../peer/types";
import type { Proposal } from "./proposal";

/** Some of an old text, from and to, and what a new one has in its place, from its start to its end. */
export interface Hunk {
  from: number;
  to: number;
  start: number;
  end: number;
  by?: Claim;
}

export interface Tracked extends Proposal {
  by: Claim;
}

const COMPARED = [...EMPHASES, "link"] as const;

export function formattingIn({ text, spans }: RichText): Formatting {
  return Formatting.plain(text.length).set(spans);
}

/**
 * The hunks as suggestions on the old text, with one more for each stretch between them that is formatted otherwise.
 * `restyler` says who did that, by a position in the new text. With nobody, it is no change.
 */
export function trackedOf(
  [old, now]: RichText[],
  hunks: (Hunk & { by: Claim })[],
  restyler: (at: number) => Claim | undefined,
): Tracked[] {
  const [before, after] = [old, now].map(formattingIn);
  const all: Tracked[] = [];
  const isRestyled = (slot: number, there: number) =>
    lookOf(before.at("paragraph", slot)) !== lookOf(after.at("paragraph", there));
  const head = (there: number, slot: number): Span => ({
    attribute: "paragraph",
    from: slot,
    to: slot + 1,
    value: after.at("paragraph", there),
  });
  const startsLine = (at: number) => !at || old.text[at - 1] === "\n";

  function compare(from: number, to: number, shift: number, isAfterHunk: boolean) {
    const add = (start: number, end: number, spans: Span[]) => {
      const by = restyler(start + shift);
      if (by && start < end)
        all.push({ from: start, to: end, insert: old.text.slice(start, end), spans, by });
    };
    const text = old.text.slice(from, to);
    const starts = Array.from(text.matchAll(/\n/g), ({ index }) => from + index + 1);
    for (const at of from || isAfterHunk ? starts : [0, ...starts]) {
      const [word] = /^\S*/u.exec(old.text.slice(at, to))!;
      if (isRestyled(at, at + shift)) add(at, at + word.length, [head(at + shift, 0)]);
    }
    const differing = shiftSpans(after.spans(from + shift + 1, to + shift + 1, COMPARED), -shift)
      .flatMap((it) =>
        before
          .spans(it.from, it.to, [it.attribute])
          .filter(({ value }) =>
            it.attribute === "link" ? value !== it.value : !value !== !it.value,
          )
          .map((part) => ({ ...part, value: it.value })),
      )
      .filter((it) => old.text.slice(it.from - 1, it.to - 1).trim())
      .sort((one, other) => one.from - other.from);
    while (differing.length) {
      const group = [differing.shift()!];
      let end = group[0].to;
      while (differing[0]?.from <= end)
        end = Math.max(end, group[group.push(differing.shift()!) - 1].to);
      add(group[0].from - 1, end - 1, shiftSpans(group, 1 - group[0].from));
    }
  }

  let [done, shift] = [0, 0];
  for (const [nth, { from, to, start, end, by }] of hunks.entries()) {
    compare(done, from, shift, nth > 0);
    const insert = now.text.slice(start, end);
    const near = before.spans(from, Math.min(old.text.length, to + 1) + 1);
    const inside = after.spans(start + 1, end + 1).filter((it) => it.attribute !== "paragraph");
    const used = new Set([...near, ...inside].flatMap((it) => (it.value ? it.attribute : [])));
    const spans = shiftSpans(
      inside.filter((it) => used.has(it.attribute)),
      -start,
    );
    if (insert && startsLine(from) && (insert.includes("\n") || isRestyled(from, start)))
      spans.push(head(start, 0));
    for (const { index } of insert.matchAll(/\n/g)) spans.push(head(start + index + 1, index + 1));
    if (old.text.slice(from, to) !== insert) all.push({ from, to, insert, spans, by });
    [done, shift] = [to, end - to];
  }
  compare(done, old.text.length, shift, hunks.length > 0);
  return all;
}

/** A style, without what each reading of a file gives it afresh. */
function lookOf(value: string): string {
  const style = parseStyle(value);
  if (style.kind === "note" || style.kind === "picture") return style.kind;
  return spellStyle(style.kind === "number" ? { ...style, start: undefined } : style);
}

/** Where a stretch of the new text is in the old. It is not `isExact` if it cuts into a hunk, all of which it then takes. */
export function backThrough(hunks: Hunk[], start: number, end: number) {
  const touched = hunks.filter((it) => it.start < end && start < it.end);
  const back = (at: number, isEnd: boolean) => {
    const last = hunks.findLast(
      (it) => it.end < at || (it.end === at && !(isEnd && it.start === at)),
    );
    return at + (last ? last.to - last.end : 0);
  };
  const from = touched[0]?.start < start ? touched[0].from : back(start, start === end);
  const to = touched.at(-1)?.end! > end ? touched.at(-1)!.to : back(end, true);
  const swallows = hunks.some((it) => start < it.start && it.end < end);
  return { from, to: Math.max(from, to), isExact: !touched.length && !swallows };
}

/** The hunks from a first text to a third, given those to a second and those from that. Any that touch become one. */
export function composed(first: Hunk[], second: Hunk[]): Hunk[] {
  const all = [
    ...first.map((it) => ({ it, at: it.start, until: it.end, isFirst: true })),
    ...second.map((it) => ({ it, at: it.from, until: it.to, isFirst: false })),
  ].sort((one, other) => one.at - other.at || Number(other.isFirst) - Number(one.isFirst));
  const result: Hunk[] = [];
  let [back, on, reach, firstReach] = [0, 0, -1, -1];
  for (const { it, at, until, isFirst } of all) {
    const joins = at <= firstReach || (isFirst && at <= reach) || at < reach;
    if (!joins) result.push({ from: at + back, to: 0, start: at + on, end: 0, by: it.by });
    const last = result.at(-1)!;
    if (joins) last.by = jointly([last.by, it.by]);
    if (isFirst) [back, firstReach] = [it.to - it.end, until];
    else on = it.end - it.to;
    reach = Math.max(reach, until);
    [last.to, last.end] = [reach + back, reach + on];
  }
  return result;
}

export function jointly(claims: (Claim | undefined)[]): Claim {
  const names = new Set(claims.flatMap((it) => it?.name.split(" and ") ?? []));
  return { name: [...names].join(" and "), at_s: claims.find((it) => it?.at_s)?.at_s };
}
