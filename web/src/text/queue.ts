// The peer's document, and the edits made on top of it that the peer has not confirmed.

import { type ChangeDesc, ChangeSet, Text } from "@codemirror/state";
import { Formatting, mapSpans, type Span } from "../format/formatting";
import { toFormats, toSlot, toSpans } from "../format/wire";
import type { Formats, Step, Typed } from "../peer/types";
import { bringAlong } from "./moves";
import { editOf, type Passage, passagesOf } from "./passages";
import { difference, toChanges, toSteps, toUnits } from "./units";

/** Beyond so many unsent edits, a run of typing becomes one edit, since the peer syncs its disk for each. */
const MOST_UNJOINED = 64;

interface Edit {
  changes: ChangeSet;
  /** What it formats, in the text after its changes. */
  spans: readonly Span[];
  /** The same two, as the peer takes them. */
  steps: Step[];
  formats?: Formats;
  /** The peer's version that was on screen. A colleague's later work is new to this edit. */
  typedOn: number;
  /** How many keystrokes or commands it stands for. */
  strokes: number;
  /** Whether it has been sent, on this connection or an earlier one, and not answered. */
  isSent: boolean;
}

type Provenance = Pick<Edit, "typedOn" | "strokes" | "isSent">;

export class Queue {
  /** The text on screen. */
  shown: Text;
  shownFormatting: Formatting;
  private edits: Edit[] = [];
  /** Where in the peer's text the user's last edit ends, of those from this window and from another. */
  private ends: { here?: number; elsewhere?: number } = {};

  constructor(
    public confirmed: Text,
    public confirmedFormatting = Formatting.plain(confirmed.length),
  ) {
    [this.shown, this.shownFormatting] = [confirmed, confirmedFormatting];
  }

  get length(): number {
    return this.edits.length;
  }

  get strokes(): number {
    return this.edits.reduce((sum, edit) => sum + edit.strokes, 0);
  }

  /** How many of the edits, from the first, the peer may have saved. */
  get sent(): number {
    return this.edits.findLastIndex((edit) => edit.isSent) + 1;
  }

  /** Notes that all the edits are on their way, and gives them as the peer takes them. */
  send(): Typed[] {
    for (const edit of this.edits) edit.isSent = true;
    return this.edits.map(({ steps, formats, typedOn }) => ({ steps, formats, typed_on: typedOn }));
  }

  /** Notes that the peer has saved none of the edits that are left. */
  recall() {
    for (const edit of this.edits) edit.isSent = false;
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
    return passagesOf(this.confirmed, this.changes, this.shownFormatting, spansOf(this.edits));
  }

  /** Whether a change of the peer's deletes any text that the edits touch or format. */
  isUndercutBy(theirs: ChangeSet): boolean {
    const ours = this.changes;
    const formatted = carriedSpans(spansOf(this.edits), ours.invertedDesc);
    let isUndercut = false;
    theirs.iterChangedRanges((from, to) => {
      const isFormatted = (it: Span) => from + 1 < it.to && it.from <= to;
      isUndercut ||= from < to && (!!ours.touchesRange(from, to) || formatted.some(isFormatted));
    });
    return isUndercut;
  }

  /** Makes one edit of all that follow the first so many. */
  join(count: number) {
    const joined = this.edits.slice(count);
    const changes = joined.map((it) => it.changes).reduce((all, it) => all.compose(it));
    const earlier = this.edits.slice(0, count);
    const before = earlier.reduce((text, it) => it.changes.apply(text), this.confirmed);
    const spans = spansOf(joined);
    // Each key took its formatting from the one before, which words that are inserted at once do not.
    const guessed = applied(earlier.reduce(applied, this.confirmedFormatting), { changes, spans });
    changes.iterChangedRanges((_from, _to, start, end) => {
      for (const span of this.shownFormatting.spans(start + 1, end + 1)) {
        const runs = guessed.runs[span.attribute].between(span.from, span.to);
        if (runs.some(({ value }) => value !== span.value)) spans.push(span);
      }
    });
    this.edits.splice(count, Infinity, {
      changes,
      spans,
      steps: toSteps(before, changes),
      formats: spans.length ? toFormats(this.shown, spans) : undefined,
      typedOn: joined[0].typedOn,
      strokes: joined.reduce((sum, edit) => sum + edit.strokes, 0),
      isSent: false,
    });
  }

  /**
   * Puts some passages in place of all the edits, and `confirmed` in place of the peer's text. Returns
   * what that does to the text on screen.
   */
  retype(passages: Passage[], confirmed = this.confirmed): ChangeSet {
    const [{ shown }, typedOn] = [this, this.edits[0]?.typedOn];
    this.edits = [];
    this.rebase(difference(this.confirmed, confirmed));
    if (passages.length) this.push(...editOf(passages, confirmed.length), typedOn);
    return difference(shown, this.shown);
  }

  push(changes: ChangeSet, spans: readonly Span[], typedOn: number) {
    const last = this.edits.at(-1);
    this.add(changes, spans, { typedOn, strokes: 1, isSent: false });
    if (this.length - this.sent > MOST_UNJOINED && isOneRun(last!, this.edits.at(-1)!))
      this.join(this.length - 2);
  }

  private add(changes: ChangeSet, spans: readonly Span[], provenance: Provenance) {
    const steps = toSteps(this.shown, changes);
    this.shown = changes.apply(this.shown);
    const formats = spans.length ? toFormats(this.shown, spans) : undefined;
    this.edits.push({ ...provenance, changes, spans, steps, formats });
    this.shownFormatting = applied(this.shownFormatting, { changes, spans });
  }

  /** Adds an edit just as an earlier page kept it. */
  pushSteps(steps: Step[], formats: Formats | undefined | null, typedOn: number) {
    const changes = toChanges(this.shown, steps);
    const spans = formats ? toSpans(changes.apply(this.shown), formats) : [];
    this.add(changes, spans, { typedOn, strokes: 1, isSent: false });
  }

  confirm(count: number) {
    for (const edit of this.edits.splice(0, count)) {
      this.confirmed = edit.changes.apply(this.confirmed);
      this.moveEnds(edit.changes, "here");
      this.confirmedFormatting = applied(this.confirmedFormatting, edit);
    }
  }

  /**
   * Whether a change that the user made in another window carries on from their last one there. If this
   * window has not seen that one, it is told what to presume.
   */
  isContinuedBy(theirs: ChangeSet, presumption: boolean): boolean {
    const { here, elsewhere } = this.ends;
    if (here !== undefined && theirs.touchesRange(here)) return false;
    return elsewhere === undefined ? presumption : !!theirs.touchesRange(elsewhere);
  }

  private moveEnds(changes: ChangeSet, source?: "here" | "elsewhere") {
    const [here, elsewhere] = [this.ends.here, this.ends.elsewhere].map(
      (at) => at && changes.mapPos(at, -1),
    );
    this.ends = { here, elsewhere };
    if (source) changes.iterChangedRanges((_from, _to, _start, end) => (this.ends[source] = end));
  }

  /**
   * Slips a change of the peer's in under the edits, and returns what it does to the text on screen.
   * Where both insert at one place ours goes first, beside the character that it was typed after, unless
   * theirs `continues` what is there.
   */
  rebase(theirs: ChangeSet, { isOwn = false, continues = false } = {}): ChangeSet {
    const edits = this.edits.splice(0);
    let before = this.confirmed;
    this.shown = this.confirmed = theirs.apply(this.confirmed);
    this.moveEnds(theirs, isOwn ? "elsewhere" : undefined);
    this.shownFormatting = this.confirmedFormatting = this.confirmedFormatting.map(theirs);
    for (const edit of edits) {
      const repair = isOwn ? undefined : bringAlong(before, edit.changes, theirs);
      let ours = edit.changes.map(theirs, !continues);
      theirs = theirs.map(edit.changes, continues);
      if (repair) [ours, theirs] = [ours.compose(repair), theirs.compose(repair)];
      before = edit.changes.apply(before);
      // An edit that only formats is never sent back, so it stays to be confirmed, even if empty.
      if (edit.changes.empty || !ours.empty) this.add(ours, carriedSpans(edit.spans, theirs), edit);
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

/** What some successive edits format, in the text after the last. */
function spansOf(edits: Edit[]): Span[] {
  return edits.reduce<Span[]>((all, it) => [...mapSpans(all, it.changes), ...it.spans], []);
}

/** What is left of some spans after a change. Text that replaces either end of one stays outside it. */
function carriedSpans(spans: readonly Span[], changes: ChangeDesc): Span[] {
  if (!spans.length) return [];
  const [ends, starts] = [new Map<number, number>(), new Map<number, number>()];
  changes.iterChangedRanges((_from, _to, start, end) => {
    ends.set(start + 1, end + 1);
    starts.set(end + 1, start + 1);
  });
  return mapSpans(spans, changes)
    .map((it) => ({ ...it, from: ends.get(it.from) ?? it.from, to: starts.get(it.to) ?? it.to }))
    .filter(({ from, to }) => from < to);
}

/** Whether the second edit only types on from the first, within one paragraph. */
function isOneRun(first: Edit, second: Edit): boolean {
  const steps = [...first.steps, ...second.steps];
  const isTyping = steps.every((step) => !step.delete && !step.insert.includes("\n"));
  if (first.steps.length !== 1 || steps.length !== 2 || !isTyping) return false;
  return (
    first.typedOn === second.typedOn && steps[1].at === steps[0].at + [...steps[0].insert].length
  );
}

function applied(formatting: Formatting, { changes, spans }: Pick<Edit, "changes" | "spans">) {
  return formatting.map(changes).set(spans);
}
