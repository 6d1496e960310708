// Keeps one document in step with the peer. The rules are in tideline-api's `editor/protocol.rs`.

import { ChangeSet, Text } from "@codemirror/state";
import { signal } from "@preact/signals";
import type { Formatting, Span } from "../format/formatting";
import { toFormatting } from "../format/wire";
import { Line, Problem } from "../peer/client";
import { unhandled } from "../peer/routes";
import type { Formats, Marks, Moment, Reply } from "../peer/types";
import type { Outbox } from "./outbox";
import { type Passage, relocate, touches, wordsOf } from "./passages";
import { Queue } from "./queue";
import { strand } from "./stranded";
import { compose, textOf, toPoints, toUnits } from "./units";

/** So many steps are applied in a few milliseconds, after which keystrokes get their turn. */
const STEPS_AT_ONCE = 48;
const KEEP_PAUSE_MS = 100;
const COMPOSITION_POLL_MS = 50;
const LINGER_MS = 400;
const RETRY_MS = 2000;
/** A peer that has said nothing of an edit for this long is as good as gone. */
const PATIENCE_MS = 1500;
/** Opening a document may mean loading its dossier first. */
const OPENING_PATIENCE_MS = 5000;

const LIVE = "dossiers/{dossier}/live/{document}";
type Opening = Extract<Reply, { type: "opened" }>;
type News = Extract<Reply, { type: "opened" | "steps" }>;

export interface Screen {
  /** The first text, and the edits on top of it that an earlier page left unsaved. */
  open(text: Text, unsaved: ChangeSet, formatting: Formatting): void;
  /** Whether a change had better wait, because it touches a word that is being composed. */
  isDisturbedBy(changes: ChangeSet): boolean;
  /** The formatting is that of the text which results. */
  change(changes: ChangeSet, formatting: Formatting): void;
  mark(marks: Marks, locate: (points: number) => number): void;
  /** These edits are not being saved. */
  stalled(unsaved: ChangeSet): void;
  /** The peer has everything, and may be told where the user is looking. */
  settled(): void;
}

export class Writer {
  readonly unsaved = signal(0);
  /** It lingers, or the word "Saved" would flicker with every keystroke. */
  readonly isSaving = signal(false);
  /** Why edits are not being saved, if they are not. */
  readonly obstacle = signal<"unreachable" | Problem | null>(null);
  /** Whether the browser had no room to keep them meanwhile. */
  readonly lacksRoom = signal(false);

  private readonly line: Line<typeof LIVE>;
  private queue?: Queue;
  /** Absent while the text is between two of the peer's versions. */
  private version?: Moment;
  /** The queue knows all that has changed since this version, which the peer had when last asked. */
  private first?: Moment;
  /** The operations in the last version that reached the screen whole. */
  private seen = 0;
  private isLive = false;
  /** Whether the first edit has been sent, on this connection or the last, and not answered. */
  private isInFlight = false;
  private hasEnded = false;
  private inbox = Promise.resolve();
  private keeping?: number;
  private waiting?: number;
  private lingering?: number;
  private endUnseenSaving?: () => void;

  constructor(
    private readonly place: { dossier: string; document: string },
    readonly outbox: Outbox,
    private screen?: Screen,
    /** A version to open first, so that the screen is told of each change since. */
    private readonly lastShown?: Moment,
  ) {
    if (!screen) this.endUnseenSaving = outbox.beginUnseenSaving();
    this.line = new Line(LIVE, place, {
      opened: () => this.inTurn(() => this.greet()),
      heard: (reply) => this.inTurn(() => this.hear(reply)),
      closed: () => this.inTurn(() => this.lose()),
    });
    this.wait(OPENING_PATIENCE_MS, () => this.queue ?? this.stall("unreachable"));
    addEventListener("beforeunload", this.warnOfLoss);
    addEventListener("pagehide", this.keep);
  }

  /** The peer's version of the text on screen, unless some of that is not saved. */
  get savedVersion(): Moment | undefined {
    return this.queue?.length ? undefined : this.version;
  }

  edit(changes: ChangeSet, spans: Span[]) {
    this.queue?.push(changes, spans, this.seen);
    this.proceed();
  }

  /** Says what is on screen and selected, unless the peer's text is not that text. */
  look(positions: { from: number; to: number; anchor: number; head: number }) {
    const settled = this.settledAt(Object.values(positions));
    if (!settled) return;
    const [from, to, anchor, head] = settled.points;
    this.line.send({ type: "look", base: settled.operations, from, to, anchor, head });
  }

  /** Positions on screen as the peer knows them, unless it has yet to save some of that text. */
  settledAt(positions: number[]): { operations: number; points: number[] } | undefined {
    const { queue, version } = this;
    if (!queue || queue.length || !version || !this.isLive) return;
    const points = positions.map((units) => toPoints(queue.confirmed, units));
    return { operations: version.operations, points };
  }

  /** Lets go of the screen. What is unsaved is still saved if it can be, and otherwise kept. */
  leave() {
    this.screen = undefined;
    this.endUnseenSaving = this.outbox.beginUnseenSaving();
    this.proceed();
  }

  private inTurn(work: () => void | Promise<void>) {
    this.inbox = this.inbox.then(() => (this.hasEnded ? undefined : work())).catch(reportError);
  }

  private greet() {
    // An edit that was never sent could be mistaken for one just like it from another window.
    const sent = this.queue?.steps.slice(0, Number(this.isInFlight));
    const kept = sent
      ? { version: this.version, first: this.first, edits: sent }
      : this.outbox.read();
    const [version, unconfirmed] = [kept ? kept.version : this.lastShown, kept?.edits ?? []];
    const writer = this.outbox.name;
    this.line.send({ type: "open", writer, version, first: kept?.first, unconfirmed });
  }

  private lose() {
    this.isLive = false;
    this.stall("unreachable");
    this.proceed();
  }

  private stall(obstacle: "unreachable" | Problem) {
    const isNews = !this.obstacle.peek();
    this.obstacle.value = obstacle;
    if (isNews && this.queue) this.screen?.stalled(this.queue.changes);
  }

  private wait(delayMs: number, then: () => void) {
    clearTimeout(this.waiting);
    this.waiting = window.setTimeout(then, delayMs);
  }

  private async hear(reply: Reply) {
    switch (reply.type) {
      case "opened": {
        [this.version, this.isInFlight] = [undefined, false];
        // A first text with no steps to come is shown with its formatting.
        const isFormatted = !this.queue && !reply.steps.length;
        if (!this.queue || !reply.knows_first) this.first = reply.version;
        if (this.queue) this.reopen(this.queue, reply);
        else this.open(reply);
        return this.catchUp(reply, isFormatted ? undefined : reply.formats);
      }
      case "steps":
        return this.catchUp(reply);
      case "formats":
        return this.correct(reply.ranges, reply.formats);
      case "saved":
        this.queue!.confirm(1);
        [this.version, this.isInFlight, this.obstacle.value] = [reply.version, false, null];
        this.seen = reply.version.operations;
        return this.proceed();
      case "stale":
        this.isInFlight = false;
        return this.proceed();
      case "refused":
        this.isInFlight = false;
        this.stall(new Problem(reply.problem.kind, reply.problem.cause));
        return this.screen ? this.wait(RETRY_MS, () => this.proceed()) : this.end();
      case "marks":
        return this.screen?.mark(reply, this.queue!.locator());
      default:
        unhandled(reply);
    }
  }

  private open(opening: Opening) {
    const { text, saved, steps, formats, version: present } = opening;
    const first = textOf(text);
    const queue = new Queue(first, steps.length ? undefined : toFormatting(first, formats));
    this.queue = queue;
    const kept = this.outbox.read();
    const { version, edits = [], formats: keptFormats = [], passages } = kept ?? {};
    this.seen = version?.operations ?? 0;
    if (typeof saved === "number") {
      for (let index = saved; index < edits.length; index++)
        queue.pushSteps(edits[index], keptFormats[index], kept?.typedOn?.[index] ?? this.seen);
    } else if (passages && kept?.isUnsigned) {
      for (const passage of passages) strand(this.place.document, passage);
    } else if (passages) {
      queue.retype(this.findPlaces(passages, opening), present.operations);
    } else {
      // An earlier release kept the edits alone, so nothing says where they belong.
      for (const insert of wordsOf(edits))
        strand(this.place.document, { was: "", changes: [{ from: 0, to: 0, insert }] });
    }
    this.screen?.open(queue.confirmed, queue.changes, queue.shownFormatting);
  }

  private reopen(queue: Queue, opening: Opening) {
    const { text, saved, version } = opening;
    queue.confirm(saved ?? 0);
    const theirs = textOf(text);
    // They differ only if the peer's home has been put back from a backup.
    if (theirs.eq(queue.confirmed)) return;
    const changes = queue.retype(
      this.findPlaces(queue.passages, opening),
      version.operations,
      theirs,
    );
    this.screen?.change(changes, queue.shownFormatting);
  }

  /**
   * Those of some passages that have a place in the peer's text. The others are stranded. A home that is
   * older than all that the page has seen may have the same words in another clause, so none is placed.
   * Nor is any placed in words that have been written there since.
   */
  private findPlaces(passages: Passage[], opening: Opening): Passage[] {
    const [{ text, knows_first }, theirs] = [opening, textOf(opening.text)];
    const changed = opening.changed_since_first.map((it) => it.map((at) => toUnits(theirs, at)));
    const isOld = (found: Passage) => !changed.some(([from, to]) => touches(found, from, to));
    const placed: Passage[] = [];
    for (const passage of passages) {
      const [found, last] = [knows_first && relocate(passage, text), placed.at(-1)];
      if (found && isOld(found) && (!last || found.at >= last.at + last.was.length))
        placed.push(found);
      else strand(this.place.document, passage);
    }
    return placed;
  }

  /**
   * Strands the typing in each sentence that an exclusion changes. It may be the rest of a figure whose
   * start has just gone, and nothing would mark it, since it would be signed after the exclusion.
   */
  private strandTouchedBy(theirs: ChangeSet) {
    const queue = this.queue!;
    const { passages } = queue;
    const touched = passages.filter(({ at, was }) => theirs.touchesRange(at, at + was.length));
    if (!touched.length) return;
    for (const passage of touched) strand(this.place.document, passage);
    const others = passages.filter((it) => !touched.includes(it));
    const changes = queue.retype(others, queue.first!.typedOn);
    this.screen?.change(changes, queue.shownFormatting);
  }

  /** Applies the steps, and then any formats, which are those of the whole document. */
  private async catchUp({ version, steps, changes_verdicts }: News, formats?: Formats) {
    const queue = this.queue!;
    if (changes_verdicts && queue.length) this.strandTouchedBy(compose(queue.confirmed, steps));
    for (let done = 0; done < steps.length; done += STEPS_AT_ONCE) {
      if (done) await nextTask();
      const theirs = compose(queue.confirmed, steps.slice(done, done + STEPS_AT_ONCE));
      while (this.screen?.isDisturbedBy(theirs.map(queue.changes))) {
        // The peer's answers are queued behind this, so its silence means nothing.
        clearTimeout(this.waiting);
        await new Promise((wake) => setTimeout(wake, COMPOSITION_POLL_MS));
      }
      if (this.hasEnded) return;
      this.version = undefined;
      this.applyChanges(theirs);
    }
    if (formats) this.correct([[0, Infinity]], formats);
    [this.version, this.seen, this.isLive] = [version, version.operations, true];
    if (this.obstacle.value === "unreachable" || !queue.length) this.obstacle.value = null;
    this.proceed();
  }

  private applyChanges(theirs: ChangeSet) {
    const changes = this.queue!.rebase(theirs);
    this.screen?.change(changes, this.queue!.shownFormatting);
  }

  private correct(ranges: number[][], formats: Formats) {
    const queue = this.queue!;
    if (queue.correct(ranges, formats))
      this.screen?.change(ChangeSet.empty(queue.shown.length), queue.shownFormatting);
  }

  private proceed() {
    const edit = this.queue?.first;
    this.countUnsaved(this.queue?.length ?? 0);
    if (!this.screen && (!edit || !this.isLive)) return this.end();
    this.keeping ??= window.setTimeout(this.keep, KEEP_PAUSE_MS);
    if (!this.isLive || !this.version || this.isInFlight) return;
    if (!edit) return this.screen?.settled();
    this.isInFlight = true;
    const { steps, formats, typedOn: typed_on } = edit;
    this.line.send({ type: "edit", base: this.version.operations, steps, formats, typed_on });
    this.wait(PATIENCE_MS, () => this.isInFlight && this.stall("unreachable"));
  }

  private countUnsaved(edits: number) {
    if (edits === this.unsaved.peek()) return;
    this.unsaved.value = edits;
    clearTimeout(this.lingering);
    if (edits) this.isSaving.value = true;
    else this.lingering = window.setTimeout(() => (this.isSaving.value = false), LINGER_MS);
  }

  /** What is kept may be a little out of date: the peer will say how much of it was saved. */
  private readonly keep = (): boolean => {
    clearTimeout(this.keeping);
    this.keeping = undefined;
    const { queue, version, first } = this;
    if (!queue) return true;
    const { steps: edits, formats, typedOn, passages } = queue;
    const isKept = this.outbox.write({ version, first, edits, formats, typedOn, passages });
    this.lacksRoom.value = !isKept;
    return isKept;
  };

  private readonly warnOfLoss = (event: BeforeUnloadEvent) => {
    if (!this.keep() && this.queue?.length) event.preventDefault();
  };

  /** Unless there is unsaved text that could not be kept, in which case it goes on trying. */
  private end() {
    this.endUnseenSaving?.();
    if (!this.keep() && this.queue?.length) return;
    [this.queue, this.hasEnded] = [undefined, true];
    this.line.end();
    this.outbox.release();
    removeEventListener("beforeunload", this.warnOfLoss);
    removeEventListener("pagehide", this.keep);
  }
}

/** Unlike a timer, this is not slowed in a window that is hidden. */
function nextTask(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((wake) => (port1.onmessage = wake));
}
