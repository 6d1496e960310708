// Has each list count on as it did, whichever edit has added, removed, moved or restyled its lines.

import {
  type ChangeDesc,
  EditorState,
  type Extension,
  type Line,
  MapMode,
  StateEffect,
  StateField,
  type Text,
  type Transaction,
} from "@codemirror/state";
import { joinNeighbours, type List, type ListItem, listItems, mendedStarts } from "../format/lists";
import { changesLinesOrNotes, formattingOf, styleSpan, wantFormats } from "./state";

/** The items that were cut from one list, which rejoin it when they are pasted. */
interface Cutting {
  names: string[];
  /** The end of an item that stayed in the list. */
  at: number;
}

const noteCuttings = StateEffect.define<Cutting[]>();
const cuttings = StateField.define<Cutting[]>({
  create: () => [],
  update: (old, { effects, changes }) =>
    effects.find((it) => it.is(noteCuttings))?.value ??
    old.map(({ names, at }) => ({ names, at: changes.mapPos(at, -1) })),
});

const noteSeams = StateEffect.define<number[]>();
/** The end of each item that began a list until an edit joined that to the one above. Parted there, it does again. */
const seams = StateField.define<number[]>({
  create: () => [],
  update: (old, { effects, changes }) =>
    effects.find((it) => it.is(noteSeams))?.value ??
    old.flatMap((at) => changes.mapPos(at, -1, MapMode.TrackDel) ?? []),
});

const mending = EditorState.transactionFilter.of((edit) => {
  const restyles = edit.effects.some(
    (it) => it.is(wantFormats) && it.value.some(({ attribute }) => attribute === "paragraph"),
  );
  const effects = restyles || changesLinesOrNotes(edit) ? effectsOn(edit) : [];
  return effects.length ? [edit, { effects }] : edit;
});

export const runningNumbers: Extension = [cuttings, seams, mending];

function effectsOn(edit: Transaction): StateEffect<unknown>[] {
  const { startState, newDoc, changes } = edit;
  const { doc } = startState;
  const joined = startState.field(seams).map((at) => doc.lineAt(at).number);
  const before = listItems(doc, formattingOf(startState), joined);
  if (!before.length) return [];
  /** By its new line, each item that is still there; and by name, the list of each whose words have gone. */
  const [stayed, gone] = [new Map<number, ListItem>(), new Map<string, List | undefined>()];
  /** By its new line, the list of each item in whose place something has been put. */
  const replaced = new Map<number, List | undefined>();
  const untouched: { from: number; to: number; now: number }[] = [];
  changes.iterGaps((from, now, length) => untouched.push({ from, to: from + length, now }));
  untouched.reverse();
  for (const item of before) {
    const old = doc.line(item.line);
    while (untouched.length && untouched.at(-1)!.to < old.to) untouched.pop();
    const around = untouched.at(-1);
    if (old.length && around && around.from <= old.from) {
      const { number } = newDoc.lineAt(old.from + around.now - around.from);
      if (!stayed.has(number)) stayed.set(number, item);
      continue;
    }
    const hasWords = hasWordsLeft(old, changes);
    if (!hasWords && old.length) gone.set(nameOf(doc, item), item.list);
    const [start, end] = [-1, 1].map((side) =>
      changes.mapPos(Math.min(old.from + 1, old.to), side),
    );
    const place = newDoc.lineAt(start);
    if (start < end && start === place.from && !replaced.has(place.number))
      replaced.set(place.number, item.list);
    if (!hasWords && !keepsItsEnds(old, changes)) continue;
    // It may have been cut in two.
    for (const end of [changes.mapPos(old.from, 1), changes.mapPos(old.to, -1)]) {
      const { number } = newDoc.lineAt(end);
      if (!stayed.has(number)) stayed.set(number, item);
    }
  }
  const effects: StateEffect<unknown>[] = [];
  if (edit.isUserEvent("delete.cut")) effects.push(noteCuttings.of(cut(newDoc, stayed, gone)));
  for (const { names, at } of startState.field(cuttings)) {
    const { number } = doc.lineAt(at);
    const list = before.find(({ line }) => line === number)?.list;
    for (const name of names) if (!gone.has(name)) gone.set(name, list);
  }

  const items = listItems(newDoc, formattingOf(edit.state));
  const [newcomers, settled] = [new Set<ListItem>(), new Set<ListItem>()];
  for (const item of items) {
    const [old, { depth, start }] = [stayed.get(item.line), item.style];
    const isOld = old?.style.depth === depth;
    item.list = isOld ? old.list : gone.get(nameOf(newDoc, item));
    if (!isOld) newcomers.add(item);
    // What the edit itself says of a start is meant.
    const isMeant = isOld
      ? start !== undefined && start !== old.style.start
      : !item.list && typeof start === "number";
    if (isMeant) settled.add(item);
    item.list ??= replaced.get(item.line);
  }
  joinNeighbours(items, newcomers);
  const atSeams = items.filter(({ adjoins, previous, list }) => adjoins && previous!.list !== list);
  effects.push(noteSeams.of(atSeams.map(({ line }) => newDoc.line(line).to)));
  const spans = Array.from(mendedStarts(items, settled), ([{ line }, style]) =>
    styleSpan(newDoc.line(line).from, style),
  );
  return spans.length ? [...effects, wantFormats.of(spans)] : effects;
}

function keepsItsEnds({ from, to }: Line, changes: ChangeDesc): boolean {
  return (
    changes.mapPos(from, -1, MapMode.TrackBefore) !== null &&
    changes.mapPos(to, 1, MapMode.TrackAfter) !== null
  );
}

function hasWordsLeft({ from, to }: Line, changes: ChangeDesc): boolean {
  let isLeft = false;
  changes.iterGaps(
    (at, _now, length) => (isLeft ||= Math.max(at, from) < Math.min(at + length, to)),
  );
  return isLeft;
}

/** That by which an item is known when it turns up elsewhere. */
function nameOf(doc: Text, { line, style }: ListItem): string {
  return `${style.depth} ${doc.line(line).text}`;
}

function cut(doc: Text, stayed: Map<number, ListItem>, gone: Map<string, List | undefined>) {
  const byList = new Map<List | undefined, Cutting>();
  for (const [line, { list }] of stayed) byList.set(list, { names: [], at: doc.line(line).to });
  for (const [name, list] of gone) byList.get(list)?.names.push(name);
  return [...byList.values()].filter(({ names }) => names.length);
}
