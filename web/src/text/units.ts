// The browser counts UTF-16 units and the peer counts code points. CodeMirror's text is a tree of
// nodes that never change, so each node is counted once, and a conversion reads only one leaf.

import { ChangeSet, type ChangeSpec, Text } from "@codemirror/state";
import type { Step } from "../peer/types";

const PAIRS = /[\ud800-\udbff][\udc00-\udfff]/g;
const counted = new WeakMap<Text, number>();
const scanned = new WeakMap<Text, number[]>();

/** Only a line feed ends a line, so that a carriage return stays the one character that it is. */
export function textOf(string: string): Text {
  return Text.of(string.split("\n"));
}

function pointsIn(string: string): number {
  return string.length - (string.match(PAIRS)?.length ?? 0);
}

/** Where a leaf's surrogate pairs begin. Hundreds of marks can fall in one leaf. */
function pairsIn(leaf: Text): number[] {
  let pairs = scanned.get(leaf);
  if (!pairs) {
    pairs = Array.from(leaf.toString().matchAll(PAIRS), ({ index }) => index);
    scanned.set(leaf, pairs);
  }
  return pairs;
}

function pointsOf(node: Text): number {
  let points = counted.get(node);
  if (points === undefined) {
    points =
      node.children?.reduce((sum, child) => sum + pointsOf(child) + 1, -1) ??
      node.length - pairsIn(node).length;
    counted.set(node, points);
  }
  return points;
}

export function toPoints(text: Text, units: number): number {
  if (pointsOf(text) === text.length) return Math.min(units, text.length);
  if (!text.children) return pointsIn(text.sliceString(0, units));
  let points = 0;
  for (const child of text.children) {
    if (units <= child.length) return points + toPoints(child, units);
    units -= child.length + 1;
    points += pointsOf(child) + 1;
  }
  return pointsOf(text);
}

/** A position beyond the end becomes the end. */
export function toUnits(text: Text, points: number): number {
  if (points >= pointsOf(text)) return text.length;
  if (pointsOf(text) === text.length) return points;
  let units = 0;
  for (const child of text.children ?? []) {
    if (points <= pointsOf(child)) return units + toUnits(child, points);
    units += child.length + 1;
    points -= pointsOf(child) + 1;
  }
  for (const pair of pairsIn(text)) {
    if (pair >= points + units) break;
    units += 1;
  }
  return points + units;
}

/** An edit as the peer takes it: every position is in `before`. */
export function toSteps(before: Text, changes: ChangeSet): Step[] {
  const steps: Step[] = [];
  changes.iterChanges((from, to, _from, _to, inserted) => {
    const at = toPoints(before, from);
    steps.push({ at, delete: toPoints(before, to) - at, insert: inserted.toString() });
  });
  return steps;
}

/** The way back from `toSteps`. */
export function toChanges(before: Text, steps: Step[]): ChangeSet {
  const specs = steps.map((step) => ({
    from: toUnits(before, step.at),
    to: toUnits(before, step.at + step.delete),
    insert: textOf(step.insert),
  }));
  return ChangeSet.of(specs, before.length);
}

/** One change for steps of which each applies to the result of the one before. */
export function compose(before: Text, steps: Step[]): ChangeSet {
  let [text, all] = [before, ChangeSet.empty(before.length)];
  for (const step of steps) {
    const changes = toChanges(text, [step]);
    [text, all] = [changes.apply(text), all.compose(changes)];
  }
  return all;
}

/** The same, in one pass, for steps that are in reading order. */
export function composeInOrder(before: Text, steps: Step[]): ChangeSet {
  let growth = 0;
  const unmoved = steps.map((step) => {
    const at = step.at - growth;
    growth += pointsIn(step.insert) - step.delete;
    return { ...step, at };
  });
  return toChanges(before, unmoved);
}

function splitsPair(text: Text, position: number): boolean {
  return (
    position > 0 &&
    pointsIn(text.sliceString(position - 1, position + 1)) === 1 &&
    position < text.length
  );
}

/** The same change made of whole code points, or nothing if it is that already. */
export function wholePoints(before: Text, changes: ChangeSet): ChangeSet | null {
  const specs: ChangeSpec[] = [];
  let isWhole = true;
  changes.iterChanges((start, end, _from, _to, inserted) => {
    const [from, to] = [
      start - Number(splitsPair(before, start)),
      end + Number(splitsPair(before, end)),
    ];
    const insert =
      before.sliceString(from, start) + inserted.toString() + before.sliceString(end, to);
    isWhole &&= from === start && to === end && insert.isWellFormed();
    specs.push({ from, to, insert: textOf(insert.toWellFormed()) });
  });
  return isWhole ? null : ChangeSet.of(specs, before.length);
}

/** The one replacement that turns `before` into `after`, for when nothing better is known. */
export function difference(before: Text, after: Text): ChangeSet {
  const [old, wanted] = [before.toString(), after.toString()];
  const shortest = Math.min(old.length, wanted.length);
  let [start, end] = [0, 0];
  while (start < shortest && old[start] === wanted[start]) start++;
  while (start + end < shortest && old.at(-1 - end) === wanted.at(-1 - end)) end++;
  const insert = textOf(wanted.slice(start, wanted.length - end));
  const changes = ChangeSet.of({ from: start, to: old.length - end, insert }, old.length);
  return wholePoints(before, changes) ?? changes;
}
