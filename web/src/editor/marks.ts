// What is drawn over the text: who wrote it and who holds it, what is unsaved, comments and cursors.

import {
  type ChangeDesc,
  type EditorState,
  type Range,
  StateEffect,
  StateField,
} from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, WidgetType } from "@codemirror/view";
import type { Dossier } from "../peer/dossier";
import type { Collision, Marks, Reach } from "../peer/types";
import { toUnits } from "../text/units";
import { count, nameOf, shorten, tint } from "../words";

/** Decorations that move with the text until they are replaced. */
export class Layer {
  readonly set = StateEffect.define<DecorationSet>();
  readonly field = StateField.define<DecorationSet>({
    create: () => Decoration.none,
    update: (decorations, { changes, effects }) =>
      effects.findLast((effect) => effect.is(this.set))?.value ?? decorations.map(changes),
  });
  readonly drawn = EditorView.decorations.from(this.field);

  of(ranges: Range<Decoration>[]) {
    return this.set.of(Decoration.set(ranges, true));
  }

  /** The first decoration that touches a position. */
  at(state: EditorState, position: number): Decoration | undefined {
    let found: Decoration | undefined;
    state
      .field(this.field)
      .between(position, position, (_from, _to, value) => void (found ??= value));
    return found;
  }
}

/** Who wrote each stretch on screen. There can be hundreds, so it is drawn only when asked for. */
export const authorship = new Layer();
/** The user's own text that some admin has yet to see. */
export const provisional = new Layer();
/** Each comment's stretch. Thousands can overlap, so what is drawn is `commented`, in which none do. */
export const threads = new Layer();
export const [unsaved, cursors] = [new Layer(), new Layer()];
const [commented, collided] = [new Layer(), new Layer()];

export const layers = [
  authorship.field,
  threads.field,
  [provisional, unsaved, commented, cursors, collided].map(({ field, drawn }) => [field, drawn]),
];

export function describeReach({ holders, awaited, left_at_hub, sent_to_hub }: Reach): string {
  const unheld = left_at_hub
    ? "left at a hub, and no colleague is known to hold it"
    : sent_to_hub
      ? "sent to a hub, but not every colleague may get it there"
      : "only on this computer";
  const held = holders ? `held by ${count(holders, "colleague")}` : unheld;
  const admins = awaited === 1 ? "1 more admin has" : `${awaited} more admins have`;
  return awaited ? `${held} · provisional until ${admins} seen it` : held;
}

export function drawMarks(marks: Marks, locate: (points: number) => number, dossier: Dossier) {
  const stretch = (from: number, to: number, spec: Parameters<typeof Decoration.mark>[0]) => {
    const [start, end] = [locate(from), locate(to)];
    return start < end ? [Decoration.mark(spec).range(start, end)] : [];
  };
  const names = marks.authors.map((key) => nameOf(dossier.person(key)));
  const [written, own]: Range<Decoration>[][] = [[], []];
  let from = marks.from;
  for (const { length, author, reach } of marks.spans) {
    const [key, to] = [marks.authors[author], from + length];
    const attributes = { title: `${names[author]} wrote this · ${describeReach(reach)}` };
    const hasLeft = reach.holders > 0 || reach.left_at_hub;
    const state = !reach.awaited ? "" : hasLeft ? "provisional" : "provisional only-here";
    if (key === dossier.me && state) own.push(...stretch(from, to, { class: state, attributes }));
    written.push(...stretch(from, to, { class: `written ${tint(key)} ${state}`, attributes }));
    from = to;
  }
  const subjects = marks.threads.flatMap(({ id, from, to }) => stretch(from, to, { id }));
  const present = marks.cursors.flatMap(({ key, anchor, head }) => [
    ...stretch(Math.min(anchor, head), Math.max(anchor, head), { class: `selected ${tint(key)}` }),
    Decoration.widget({ widget: new Caret(key, nameOf(dossier.person(key))), side: -1 }).range(
      locate(head),
    ),
  ]);
  return [
    authorship.of(written),
    provisional.of(own),
    threads.of(subjects),
    commented.of(union(subjects)),
    cursors.of(present),
  ];
}

const commentedMark = Decoration.mark({ class: "commented" });

function union(subjects: Range<Decoration>[]): Range<Decoration>[] {
  const joined: { from: number; to: number }[] = [];
  for (const { from, to } of subjects.toSorted((one, other) => one.from - other.from)) {
    const last = joined.at(-1);
    if (last && from < last.to) last.to = Math.max(last.to, to);
    else joined.push({ from, to });
  }
  return joined.map(({ from, to }) => commentedMark.range(from, to));
}

/**
 * The peer found these on a text that may be a few keystrokes old. A collision that is no longer at
 * its position keeps the mark that it had, which has moved with the text.
 */
export function drawCollisions(state: EditorState, collisions: Collision[]) {
  const drawn = new Map<string, Range<Decoration>>();
  for (const mark = state.field(collided.field).iter(); mark.value; mark.next())
    drawn.set(mark.value.spec.id, mark.value.range(mark.from, mark.to));
  const stretches = collisions.flatMap(({ id, at, text, left_behind }) => [
    { id, at, text, look: "collided" },
    ...left_behind.map((it, nth) => ({ ...it, id: `${id} ${nth}`, look: "left-behind" })),
  ]);
  const marks = stretches.flatMap(({ id, at, text, look }) => {
    // A document whose only sentence was lost has nothing to outline.
    if (!text) return [];
    const from = toUnits(state.doc, at);
    const isThere = state.sliceDoc(from, from + text.length) === text;
    const mark = Decoration.mark({ class: look, id });
    return isThere && text ? mark.range(from, from + text.length) : (drawn.get(id) ?? []);
  });
  return collided.of(marks);
}

const unsavedMark = Decoration.mark({ class: "unsaved" });

/** Adds what `changes` inserts to the text that is marked unsaved. */
export function markUnsaved(before: DecorationSet, changes: ChangeDesc) {
  let marked = before.map(changes);
  changes.iterChangedRanges((_from, _to, start, end) => {
    if (start === end) return;
    // Joined to its neighbours, so that a page typed offline is one mark and not thousands.
    let [from, to] = [start, end];
    marked.between(
      start,
      end,
      (left, right) => void ([from, to] = [Math.min(from, left), Math.max(to, right)]),
    );
    marked = marked.update({
      filterFrom: start,
      filterTo: end,
      filter: () => false,
      add: [unsavedMark.range(from, to)],
    });
  });
  return unsaved.set.of(marked);
}

class Caret extends WidgetType {
  constructor(
    private readonly key: string,
    private readonly name: string,
  ) {
    super();
  }

  eq(other: Caret) {
    return other.key === this.key && other.name === this.name;
  }

  toDOM() {
    const caret = document.createElement("span");
    caret.className = `caret ${tint(this.key)}`;
    caret.dataset.name = shorten(this.name, 24);
    caret.ariaHidden = "true";
    return caret;
  }
}
