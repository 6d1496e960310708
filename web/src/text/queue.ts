// The peer's document, and the edits made on top of it that the peer has not confirmed.

import { type ChangeDesc, ChangeSet, Text } from "@codemirror/state";
import { Formatting, mapSpans, type Span } from "../format/formatting";
import { toFormats, toSlot, toSpans } from "../format/wire";
import type { Formats, Step } from "../peer/types";
import { areSentences, editOf, hasLike, type Passage, passagesOf } from "./passages";
import { difference, toChanges, toSteps, toUnits } from "./units";

interface Edit {
  changes: ChangeSet;
  /** What it formats, in the text after its changes. */
  spans: readonly Span[];
  /** The same two, as the peer takes them. */
  steps: Step[];
  formats?: Formats;
  /** The peer's version that was on screen. A colleague's later work is new to this edit. */
  typedOn: number;
}

export class Queue {
  /** The text on screen. */
  shown: Text;
  shownFormatting: Formatting;
  private edits: Edit[] = [];
  /** Where the peer's text has changed since the queue was made. */
  private sinceFirst: ChangeDesc;
  private readonly firstText: Text;

  constructor(
    public confirmed: Text,
    public confirmedFormatting = Formatting.plain(confirmed.length),
  ) {
    [this.shown, this.shownFormatting] = [confirmed, confirmedFormatting];
    [this.firstText, this.sinceFirst] = [confirmed, ChangeSet.empty(confirmed.length).desc];
  }

  get length(): number {
    return this.edits.length;
  }

  get first(): Pick<Edit, "steps" | "formats" | "typedOn"> | undefined {
    return this.edits[0];
  }

  get steps(): Step[][] {
    return this.edits.map((edit) => edit.steps);
  }

  get formats(): (Formats | undefined)[] {
    return this.edits.map((edit) => edit.formats);
  }

  get typedOn(): number[] {
    return this.edits.map((edit) => edit.typedOn);
  }

  /** All the edits as one change. */
  get changes(): ChangeSet {
    const none = ChangeSet.empty(this.confirmed.length);
    return this.edits.reduce((all, edit) => all.compose(edit.changes), none);
  }

  get passages(): Passage[] {
    const restyled = this.edits.reduce<Span[]>(
      (all, { changes, spans }) => [...mapSpans(all, changes), ...spans],
      [],
    );
    const passages = passagesOf(this.confirmed, this.changes, this.shownFormatting, restyled);
    const first = passages.length ? this.firstText.toString() : "";
    return passages.map((passage) => {
      const [{ at, was }, back] = [passage, this.sinceFirst.invertedDesc];
      // A change just beside a sentence may have cut it out of a longer one.
      let isNew = !areSentences(
        this.firstText,
        back.mapPos(at, 1),
        back.mapPos(at + was.length, -1),
      );
      this.sinceFirst.iterChangedRanges((_from, _to, from, to) => {
        isNew ||= from < at + was.length && to > at;
      });
      // A like that has been deleted here may still be in an older text.
      return { ...passage, isNew, isRepeated: passage.isRepeated || hasLike(was, first) };
    });
  }

  /**
   * Puts some passages in place of all the edits, and `confirmed` in place of the peer's text. Returns
   * what that does to the text on screen.
   */
  retype(passages: Passage[], typedOn: number, confirmed = this.confirmed): ChangeSet {
    const { shown } = this;
    this.edits = [];
    this.rebase(difference(this.confirmed, confirmed));
    if (passages.length) this.push(...editOf(passages, confirmed.length), typedOn);
    return difference(shown, this.shown);
  }

  push(changes: ChangeSet, spans: readonly Span[], typedOn: number) {
    const steps = toSteps(this.shown, changes);
    this.shown = changes.apply(this.shown);
    const formats = spans.length ? toFormats(this.shown, spans) : undefined;
    this.edits.push({ changes, spans, steps, formats, typedOn });
    this.shownFormatting = applied(this.shownFormatting, { changes, spans });
  }

  pushSteps(steps: Step[], formats: Formats | undefined | null, typedOn: number) {
    const changes = toChanges(this.shown, steps);
    this.push(changes, formats ? toSpans(changes.apply(this.shown), formats) : [], typedOn);
  }

  confirm(count: number) {
    for (const edit of this.edits.splice(0, count)) {
      this.confirmed = edit.changes.apply(this.confirmed);
      this.sinceFirst = this.sinceFirst.composeDesc(edit.changes.desc);
      this.confirmedFormatting = applied(this.confirmedFormatting, edit);
    }
  }

  /**
   * Slips a change of the peer's in under the edits, and returns what it does to the text on screen.
   * Where both insert at one place ours goes first, beside the character that it was typed after.
   */
  rebase(theirs: ChangeSet): ChangeSet {
    const edits = this.edits.splice(0);
    this.shown = this.confirmed = theirs.apply(this.confirmed);
    this.sinceFirst = this.sinceFirst.composeDesc(theirs.desc);
    this.shownFormatting = this.confirmedFormatting = this.confirmedFormatting.map(theirs);
    for (const { changes, spans, typedOn } of edits) {
      const ours = changes.map(theirs, true);
      theirs = theirs.map(changes);
      // An edit that only formats is never sent back, so it stays to be confirmed, even if empty.
      if (changes.empty || !ours.empty) this.push(ours, mapSpans(spans, theirs), typedOn);
    }
    return theirs;
  }

  /** Takes the peer's word on the formatting of some ranges, and says whether that was news. */
  correct(ranges: number[][], formats: Formats): boolean {
    const { confirmed, confirmedFormatting: old } = this;
    const slots = ranges.map((range) => range.map((slot) => toSlot(confirmed, slot)));
    this.confirmedFormatting = old.correct(slots, toSpans(confirmed, formats));
    if (this.confirmedFormatting === old) return false;
    this.shownFormatting = this.edits.reduce(applied, this.confirmedFormatting);
    return true;
  }

  /** From the peer's positions to the screen's. */
  locator(): (points: number) => number {
    const { changes, confirmed } = this;
    return (points) => changes.mapPos(toUnits(confirmed, points), -1);
  }
}

function applied(formatting: Formatting, { changes, spans }: Pick<Edit, "changes" | "spans">) {
  return formatting.map(changes).set(spans);
}
