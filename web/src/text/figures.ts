// A figure is changed whole. If one person changes the 4 of "400" and another its last 0, the merge
// reads "509", and no peer could tell that they had not seen each other's change. So the edit that is
// saved replaces all of the figure: two such edits delete the same characters, and are a collision.

import { ChangeSet, type Text } from "@codemirror/state";

/** Digits, with single marks between them as in 1,200.50, 12/03/2024 or 14:30. */
const FIGURE = /\p{Nd}+(?:[.,:/-]\p{Nd}+)*/gu;
/** Anything longer is data, and would be costly to write afresh. */
const LONGEST_UNITS = 40;
/** After such a pause, colleagues may have the figure as it is, and be changing it too. */
const PAUSE_MS = 3000;

interface Stretch {
  from: number;
  to: number;
}

export class Figures {
  /** What the user has just written. A figure in there is not rewritten with each keystroke. */
  private fresh: Stretch = { from: 0, to: 0 };
  private lastEditMs = 0;

  /** Keeps up with a change that the user did not type. */
  follow(changes: ChangeSet) {
    const { from, to } = this.fresh;
    this.fresh = { from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) };
  }

  /** A change with the same result, which rewrites each figure that this one alters. */
  widen(before: Text, changes: ChangeSet, nowMs: number): ChangeSet {
    const fresh = nowMs - this.lastEditMs < PAUSE_MS ? this.fresh : undefined;
    const isFresh = ({ from, to }: Stretch) => !!fresh && fresh.from <= from && to <= fresh.to;
    const typed: (Stretch & { insert: Text })[] = [];
    changes.iterChanges((from, to, _from, _to, insert) => typed.push({ from, to, insert }));

    let done = 0;
    const specs = typed.map((edit, index) => {
      const altered = alteredFigures(before, edit, edit.insert).filter((it) => !isFresh(it));
      const from = Math.max(done, Math.min(edit.from, ...altered.map((it) => it.from)));
      const next = typed[index + 1]?.from ?? before.length;
      const to = (done = Math.min(next, Math.max(edit.to, ...altered.map((it) => it.to))));
      const [start, end] = [before.slice(from, edit.from), before.slice(edit.to, to)];
      return { from, to, insert: start.append(edit.insert).append(end) };
    });
    const widened = ChangeSet.of(specs, before.length);

    const last = specs.at(-1)!;
    const written =
      fresh && last.from <= fresh.to && fresh.from <= last.to ? [last, fresh] : [last];
    this.fresh = {
      from: widened.mapPos(Math.min(...written.map((it) => it.from)), -1),
      to: widened.mapPos(Math.max(...written.map((it) => it.to)), 1),
    };
    this.lastEditMs = nowMs;
    return widened;
  }
}

/** The figures that an edit cuts into, or adds a digit to. */
function alteredFigures(before: Text, { from, to }: Stretch, insert: Text): Stretch[] {
  const isDigit = (at: number) => at >= 0 && /\p{Nd}/u.test(insert.sliceString(at, at + 1));
  const isAltered = (figure: Stretch) =>
    (from < figure.to && figure.from < to) ||
    (from === figure.to && isDigit(0)) ||
    (to === figure.from && isDigit(insert.length - 1));
  return [from, to].flatMap((position) => figureAt(before, position) ?? []).filter(isAltered);
}

/** The figure that a position is in, or at either end of. */
function figureAt(text: Text, position: number): Stretch | undefined {
  const start = Math.max(0, position - 2 * LONGEST_UNITS);
  const matches = text.sliceString(start, position + 2 * LONGEST_UNITS).matchAll(FIGURE);
  return [...matches]
    .map(({ index, 0: figure }) => ({ from: start + index, to: start + index + figure.length }))
    .find(({ from, to }) => from <= position && position <= to && to - from <= LONGEST_UNITS);
}
