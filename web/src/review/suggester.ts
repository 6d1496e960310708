// The suggestions of one document on screen. While the user is suggesting, each edit comes here instead of
// changing the text, and begins a suggestion or goes on with one of their own that it touches.

import {
  type ChangeDesc,
  type ChangeSet,
  EditorSelection,
  type StateCommand,
  type Transaction,
} from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { effect, signal } from "@preact/signals";
import { explain, formatted, wantNext } from "../editor/state";
import type { Dossier } from "../peer/dossier";
import type { Accepted, Marks, Moment, Suggestion } from "../peer/types";
import { blocksSiteData } from "../screens/Blocked";
import { nameOf, tint } from "../words";
import { type Draft, Drafts } from "./drafts";
import { foldedInto, tryAmong } from "./overlay";
import {
  moveWith,
  onlyFormats,
  type Proposal,
  proposalOf,
  proposalsIn,
  restOf,
  retype,
  skip,
} from "./proposal";
import { type Drawn, drawRedline } from "./redline";

/** Changes to one suggestion that are this close together are undone together. */
const BURST_MS = 1000;
const UNDONE = 200;
/** Whoever types again within this time goes on with the same suggestion, though it has been outdated meanwhile. */
const PAUSE_MS = 5000;

const REFUSAL = "Nothing was changed. That can be done to these lines once they are accepted.";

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
    version: () => Moment | undefined,
  ) {
    const redraw = () => view.dispatch({ effects: this.drawing() });
    this.drafts = new Drafts(
      dossier,
      document,
      () => ({ doc: view.state.doc, version: version() }),
      redraw,
    );
  }

  /** Takes the peer's list, and gives the effect that draws it. */
  list({ suggestions, suggested }: Marks, locate: (points: number) => number) {
    const old = this.listed.peek();
    const listed = suggestions.map((it) => ({ ...proposalOf(it, locate), suggestion: it }));
    const isSame = ({ suggestion, from, to }: Listed, nth: number) =>
      suggestion.op === old[nth].suggestion.op &&
      suggestion.is_outdated === old[nth].suggestion.is_outdated &&
      !old[nth].isOvertaken &&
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

  /**
   * Takes in the peer's changes, which `apply` shows. The cursor stays with the suggestion that it is in, or that with
   * a cursor which has `followed` its words. Of one that they carry out, only the rest is still suggested.
   */
  receive(
    changes: ChangeSet,
    accepted: Accepted[],
    followed: EditorSelection | undefined,
    apply: (selection?: EditorSelection) => void,
  ) {
    const { doc, selection } = this.view.state;
    const { head } = selection.main;
    const own = isSuggesting.peek() && this.atCursor ? this.ownAt(head, head) : undefined;
    let { caret } = this;
    let cursor = own && (followed?.main.head ?? changes.mapPos(head, -1));
    const answered = accepted.flatMap((wording) => {
      const draft = [own, ...this.drafts.all].find((it) => it?.id === wording.id);
      if (!draft) return [];
      const [old, text] = [this.drafts.replacedBy(draft), changes.apply(doc)];
      const rest = restOf(draft, old, wording, changes, text);
      const isSpent = old === wording.was && draft.insert === wording.insert;
      if (!rest && !isSpent) this.drafts.strand(draft);
      const there = rest ? text.sliceString(rest.from, rest.to) : "";
      const isTypedOn = draft !== own || (caret ?? Infinity) >= there.length;
      const units = rest?.insert.startsWith(there) && isTypedOn ? there.length : 0;
      if (rest) skip(rest, units);
      if (draft === own)
        [cursor, caret] = [rest?.to ?? changes.mapPos(head, 1), caret && caret - units];
      if (draft.saved?.was === wording.was && draft.saved?.insert === wording.insert)
        draft.saved = undefined;
      return { draft, rest: isSpent ? undefined : rest };
    });
    apply(cursor === undefined ? followed : EditorSelection.single(cursor));
    const isAccepted = (id?: string) => accepted.some((it) => it.id === id);
    if (accepted.length) {
      this.listed.value = this.listed.peek().filter((it) => !isAccepted(it.suggestion.id));
      this.undoing = this.undoing.filter(({ draft }) => !isAccepted(draft.id));
    }
    for (const { draft, rest } of answered) {
      this.drafts.withdraw(draft);
      if (rest) this.drafts.change({ ...rest, changes: 0 });
    }
    if (own && followed && !isAccepted(own.id))
      for (const it of [own, ...this.listed.peek().filter((it) => it.suggestion.id === own.id)])
        Object.assign(it, { from: cursor, to: cursor, isOvertaken: true });
    if (own) this.caret = caret;
    if (own || accepted.length) this.view.dispatch({ effects: this.drawing() });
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

  /** Runs a command where the cursor is, which may be in a line that is only suggested. */
  run(command: StateCommand): boolean {
    const { view } = this;
    const { state } = view;
    const here = isSuggesting.peek() && !state.readOnly && this.atCursor;
    if (!here) return command(view);
    const draft = this.ownAt(state.selection.main.head, state.selection.main.head)!;
    const done = tryAmong(state, draft, here.caret, command);
    const folded = done && foldedInto(state, draft, done);
    const hasLines = [draft, folded].some((it) => it?.insert.includes("\n"));
    if (!hasLines) return command(view);
    if (!done) return false;
    if (!folded) return (view.dispatch({ effects: explain.of(REFUSAL) }), true);
    if (done.docChanged || done.state.field(formatted).set.length)
      this.revise(draft, () => Object.assign(draft, folded));
    const caret = done.state.selection.main.head - draft.from;
    const beyond = caret - draft.insert.length;
    if (caret < 0 || beyond > 0) this.show(caret < 0 ? draft.from + caret : draft.to + beyond);
    else this.show(draft.to, caret);
    view.dispatch({ effects: done.effects.filter((it) => it.is(explain) || it.is(wantNext)) });
    return true;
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
    if (!last || last.isOvertaken) return;
    const { draft, atMs: _, ...was } = last;
    this.drafts.change(Object.assign(draft, was));
    this.show(draft.to);
  }

  private revise(draft: Draft, change: () => void) {
    const [last, atMs] = [this.undoing.at(-1), Date.now()];
    const { from, to, insert, spans, isOvertaken } = draft;
    if (last?.draft === draft && atMs - last.atMs < BURST_MS) last.atMs = atMs;
    else
      this.undoing = [
        ...this.undoing.slice(-UNDONE),
        { draft, atMs, from, to, insert, spans, isOvertaken },
      ];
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
    const touches = (it: Proposal, isOvertaken = it.isOvertaken) =>
      (isOvertaken ? from === to && to === it.to : it.from <= to && from <= it.to) &&
      !onlyFormats(doc, it);
    const [drafts, last] = [[...this.drafts.all], this.undoing.at(-1)];
    const isOvertaken = (it: Listed) => !!(it.isOvertaken || it.suggestion.is_outdated);
    const isBeingTyped = (op: string) =>
      last?.draft.saved?.op === op && Date.now() - last.atMs < PAUSE_MS;
    const isOwn = (it: Listed) => {
      const { id, op, author, claimed_author } = it.suggestion;
      const isOpen = (!isOvertaken(it) || isBeingTyped(op)) && !drafts.some((it) => it.id === id);
      return isOpen && author.key === this.dossier.me && !claimed_author;
    };
    const draft = drafts.find((it) => touches(it));
    if (draft) return draft;
    const listed = this.listed.peek().find((it) => touches(it, isOvertaken(it)) && isOwn(it));
    if (!listed) return;
    const { suggestion, ...proposal } = listed;
    const { id, op, was, insert } = suggestion;
    // Undoing must find the draft with the latest wording.
    const known = this.undoing.findLast(({ draft }) => draft.id === id)?.draft;
    const state = { id, saved: { op, was, insert }, changes: 0, isOvertaken: isOvertaken(listed) };
    return Object.assign(known ?? {}, proposal, state);
  }

  private drawing() {
    const { state } = this.view;
    const { me } = this.dossier;
    const drafts = [...this.drafts.all];
    const ids = new Set(drafts.map(({ id }) => id));
    const listed = this.listed.peek().filter(({ suggestion }) => !ids.has(suggestion.id));
    const all: Drawn[] = [
      ...listed.map(({ suggestion, ...it }) => ({
        ...it,
        id: suggestion.id,
        look: `${tint(suggestion.author.key)}${suggestion.is_outdated ? " outdated" : ""}`,
        title: `Suggested by ${suggesterOf(suggestion)}`,
        isOwn: suggestion.author.key === me && !suggestion.claimed_author,
      })),
      ...drafts
        .filter((it) => !this.drafts.isIdle(it))
        .map((it) => ({
          ...it,
          look: `${tint(me)}${it.isOvertaken && it.from < it.to ? " outdated" : ""}`,
          title: "Suggested by you",
          isOwn: true,
        })),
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
