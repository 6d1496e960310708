// The suggestions of one document on screen. While the user is suggesting, each edit comes here instead of
// changing the text, and begins a suggestion or goes on with one of their own that it touches.

import type { ChangeDesc, Transaction } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { effect, signal } from "@preact/signals";
import type { Dossier } from "../peer/dossier";
import type { Marks, Suggestion } from "../peer/types";
import { blocksSiteData } from "../screens/Blocked";
import { nameOf, tint } from "../words";
import { type Draft, Drafts } from "./drafts";
import {
  isIdle,
  moveWith,
  onlyFormats,
  type Proposal,
  proposalOf,
  proposalsIn,
  retype,
} from "./proposal";
import { type Drawn, drawRedline } from "./redline";

/** Changes to one suggestion that are this close together are undone together. */
const BURST_MS = 1000;
const UNDONE = 200;

const storage = blocksSiteData() ? undefined : localStorage;

/** It outlasts the window, so that a reviewer's first keystroke tomorrow does not go live. */
export const isSuggesting = signal(!!storage?.getItem("suggesting"));
effect(() =>
  isSuggesting.value ? storage?.setItem("suggesting", "yes") : storage?.removeItem("suggesting"),
);

export interface Listed extends Proposal {
  suggestion: Suggestion;
}

export class Suggester {
  /** Those that the peer has on screen, in reading order. */
  readonly listed = signal<Listed[]>([]);
  /** How many wait in the whole document. */
  readonly total = signal(0);
  /** The id of the one that the cursor is at. */
  readonly current = signal<string | undefined>(undefined);
  readonly drafts: Drafts;

  /** Where the cursor is in the words of the user's own suggestion that it is at. By default it is after them. */
  private caret?: number;
  /** Where the cursor was put for the current one, for as long as it stays there. */
  private chosenAt?: number;
  private undoing: (Proposal & { draft: Draft; atMs: number })[] = [];

  constructor(
    private readonly dossier: Dossier,
    document: string,
    private readonly view: EditorView,
  ) {
    const redraw = () => view.dispatch({ effects: this.drawing() });
    this.drafts = new Drafts(dossier, document, () => view.state, redraw);
  }

  /** Takes the peer's list, and gives the effect that draws it. */
  list({ suggestions, suggested }: Marks, locate: (points: number) => number) {
    const old = this.listed.peek();
    const listed = suggestions.map((it) => ({ ...proposalOf(it, locate), suggestion: it }));
    const isSame = ({ suggestion, from, to }: Listed, nth: number) =>
      suggestion.op === old[nth].suggestion.op &&
      suggestion.is_outdated === old[nth].suggestion.is_outdated &&
      from === old[nth].from &&
      to === old[nth].to;
    const drafts = this.drafts.all.size;
    this.total.value = suggested;
    this.drafts.forgetListed(new Set(suggestions.map(({ op }) => op)));
    const isNews = listed.length !== old.length || !listed.every(isSame);
    if (isNews) this.listed.value = listed;
    this.follow();
    return isNews || drafts ? [this.drawing()] : [];
  }

  /** Moves everything with a change of the text. */
  map(changes: ChangeDesc) {
    for (const it of [...this.listed.peek(), ...this.drafts.all, ...this.undoing])
      moveWith(it, changes);
  }

  /** Takes account of where the cursor is. One that has come from the left is before the words that are added there. */
  follow(from?: number) {
    const { head } = this.view.state.selection.main;
    const near = this.listed.peek().filter((it) => it.from <= head && head <= it.to);
    if (head !== this.chosenAt) this.chosenAt = undefined;
    if (
      this.chosenAt === undefined &&
      !near.some(({ suggestion }) => suggestion.id === this.current.peek())
    )
      this.current.value = near[0]?.suggestion.id;
    if (from === undefined || from === head) return;
    const [was, isJustBefore] = [this.caret, head - from === 1 && isSuggesting.peek()];
    this.caret = isJustBefore && this.atCursor ? 0 : undefined;
    if (was !== this.caret) queueMicrotask(() => this.view.dispatch({ effects: this.drawing() }));
  }

  /** Makes one the current suggestion, though the peer may have yet to list it. */
  choose(id?: string) {
    this.current.value = id;
    this.chosenAt = this.view.state.selection.main.head;
  }

  /** The user's own suggestion among whose words the cursor is, and where. */
  get atCursor(): { insert: string; caret: number; from: number } | undefined {
    const { head, empty } = this.view.state.selection.main;
    const own = empty ? this.ownAt(head, head) : undefined;
    if (!own?.insert || own.to !== head) return;
    return { ...own, caret: Math.min(this.caret ?? Infinity, own.insert.length) };
  }

  /** Puts the cursor among the words that are added at a position. */
  place(at: number, caret?: number) {
    this.view.dispatch({ selection: { anchor: at } });
    this.caret = caret;
    this.view.dispatch({ effects: this.drawing() });
  }

  /** Replaces some of the words that the cursor is among. */
  retype(from: number, to: number, text: string) {
    const { head } = this.view.state.selection.main;
    const draft = this.ownAt(head, head)!;
    this.revise(draft, () => retype(draft, from, to, text));
    this.show(draft.to, from + text.length);
  }

  /** Suggests what an edit would have done. */
  take(edit: Transaction) {
    const { doc, selection } = this.view.state;
    let cursor: [at: number, caret?: number] | undefined;
    for (const { caret, ...it } of proposalsIn(edit)) {
      const isOfFormats = onlyFormats(doc, it);
      const own = isOfFormats ? undefined : this.ownAt(it.from, it.to);
      const draft = own ?? { from: it.from, to: it.from, insert: "", spans: [], changes: 0 };
      const isCovered = it.from < draft.to && draft.to < it.to;
      const at =
        isCovered || it.to < draft.to ? 0 : ((own && this.atCursor?.caret) ?? draft.insert.length);
      this.revise(draft, () => {
        retype(draft, at, isCovered ? draft.insert.length : at, it.insert, it.spans);
        [draft.from, draft.to] = [Math.min(draft.from, it.from), Math.max(draft.to, it.to)];
      });
      if (isOfFormats) continue;
      const goesBack = selection.main.empty && it.from < selection.main.head;
      if (caret === undefined) cursor ??= [draft.to];
      else if (it.insert) cursor = [draft.to, at + caret];
      else cursor = goesBack ? [it.from, 0] : [it.to, it.to === draft.to ? undefined : 0];
    }
    this.show(...(cursor ?? []));
  }

  /** Takes back the last of what the user has suggested here, if there is any. */
  undo() {
    const last = this.undoing.pop();
    if (!last) return;
    const { draft, atMs: _, ...was } = last;
    this.drafts.change(Object.assign(draft, was));
    this.show(draft.to);
  }

  private revise(draft: Draft, change: () => void) {
    const [last, atMs, { from, to, insert, spans }] = [this.undoing.at(-1), Date.now(), draft];
    if (last?.draft === draft && atMs - last.atMs < BURST_MS) last.atMs = atMs;
    else this.undoing = [...this.undoing.slice(-UNDONE), { draft, atMs, from, to, insert, spans }];
    change();
    this.drafts.change(draft);
  }

  private show(at?: number, caret?: number) {
    if (at !== undefined) this.view.dispatch({ selection: { anchor: at }, scrollIntoView: true });
    this.caret = caret;
    this.view.dispatch({ effects: this.drawing() });
  }

  /** A suggestion of the user's own that touches a range, and that typing there would go on with. */
  private ownAt(from: number, to: number): Draft | undefined {
    const { doc } = this.view.state;
    const touches = (it: Proposal) => it.from <= to && from <= it.to && !onlyFormats(doc, it);
    const drafts = [...this.drafts.all];
    const isOwn = ({ suggestion: { id, author, claimed_author, is_outdated } }: Listed) =>
      author.key === this.dossier.me &&
      !claimed_author &&
      !is_outdated &&
      !drafts.some((it) => it.id === id);
    const draft = drafts.find(touches);
    const listed = draft ? undefined : this.listed.peek().find((it) => touches(it) && isOwn(it));
    if (!listed) return draft;
    const { suggestion, ...proposal } = listed;
    const { id, op, insert } = suggestion;
    // Undoing must find the draft with the latest wording.
    const known = this.undoing.findLast(({ draft }) => draft.id === id)?.draft;
    return Object.assign(known ?? {}, proposal, { id, saved: { op, insert }, changes: 0 });
  }

  private drawing() {
    const { state } = this.view;
    const { me } = this.dossier;
    const drafts = [...this.drafts.all];
    const ids = new Set(drafts.map(({ id }) => id));
    const listed = this.listed.peek().filter(({ suggestion }) => !ids.has(suggestion.id));
    const all: (Drawn & { isOwn: boolean })[] = [
      ...listed.map(({ suggestion, ...it }) => ({
        ...it,
        id: suggestion.id,
        look: `${tint(suggestion.author.key)}${suggestion.is_outdated ? " outdated" : ""}`,
        title: `Suggested by ${suggesterOf(suggestion)}`,
        isOwn: suggestion.author.key === me && !suggestion.claimed_author,
      })),
      ...drafts
        .filter((it) => !isIdle(state.doc, it))
        .map((it) => ({ ...it, look: tint(me), title: "Suggested by you", isOwn: true })),
    ];
    const own = all.findLast((it) => it.isOwn && it.to === state.selection.main.head);
    if (own && this.caret !== undefined) own.caret = Math.min(this.caret, own.insert.length);
    return drawRedline(state, all);
  }
}

/** A name from a file is never given without whoever brought it in. */
export function suggesterOf({ author, claimed_author }: Suggestion): string {
  const signer = nameOf(author);
  return claimed_author ? `“${claimed_author}”, says a file that ${signer} brought in` : signer;
}
