// Keeps one document in step with the peer. The rules are in tideline's `editor/protocol.rs`.

import { ChangeSet, Text } from "@codemirror/state";
import { signal } from "@preact/signals";
import type { Formatting, Span } from "../format/formatting";
import { toFormatting } from "../format/wire";
import { Line, Problem } from "../peer/client";
import { unhandled } from "../peer/routes";
import type { Accepted, Formats, Marks, Moment, OutdatedCopy, Reply, Step } from "../peer/types";
import { type Outbox, passagesIn, type Unconfirmed } from "./outbox";
import { isCutOut, isTouched, type Passage } from "./passages";
import { Queue } from "./queue";
import { compose, composeInOrder, textOf, toPoints } from "./units";

/** So many steps are applied in a few milliseconds, after which keystrokes get their turn. */
const STEPS_AT_ONCE = 48;
/** An edit that the peer confirms within this time never goes to the browser's disk. */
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
  /** Whether an input method is at work on a word. */
  readonly isComposing: boolean;
  /** Whether a change had better wait until that word is finished. */
  isDisturbedBy(changes: ChangeSet): boolean;
  /** The formatting is that of the text which results. Text that `continues` goes before the cursor. */
  change(
    changes: ChangeSet,
    formatting: Formatting,
    continues?: boolean,
    accepted?: Accepted[],
  ): void;
  mark(marks: Marks, locate: (points: number) => number): void;
  /** These edits are not being saved. */
  stalled(unsaved: ChangeSet): void;
  /** The peer has everything, and may be told where the user is looking. */
  settled(): void;
}

export class Writer {
  readonly unsaved = signal(0);
  /** How many of those are on the browser's disk. */
  readonly kept = signal(0);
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
  /** On opening, the edits that the peer has saved on top of that version, until it has told of the rest. */
  private savedSince: Step[][] = [];
  /** The operations in the last version that reached the screen whole. */
  private seen = 0;
  private isLive = false;
  /** Whether it has yet to catch up on this connection, so that any edits are from before it. */
  private isReturning = false;
  /** Whether some edits have been sent on this connection, and not answered. */
  private isInFlight = false;
  /** Whether the peer's disk has failed since the last save. What it refused may then turn up after a restart. */
  private isInDoubt = false;
  /** Why the peer has been asked to open the document afresh, if it has. Nothing else is heard until then. */
  private reopening?: "undercut" | "cut out" | "apart";
  /** How many times the peer has been asked to open the document. */
  private greetings = 0;
  private hasEnded = false;
  private inbox = Promise.resolve();
  private keeping?: number;
  /** How many writes to the outbox are under way. */
  private writes = 0;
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
    this.line.send({ type: "look", base: settled.version.operations, from, to, anchor, head });
  }

  /** Positions on screen as the peer knows them, unless it has yet to save some of that text. */
  settledAt(positions: number[]): { version: Moment; points: number[] } | undefined {
    const { queue, version } = this;
    if (!queue || queue.length || !version || !this.isLive) return;
    const points = positions.map((units) => toPoints(queue.confirmed, units));
    return { version, points };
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

  private greet(reopening?: "undercut" | "cut out") {
    [this.reopening, this.isLive] = [reopening, false];
    this.isReturning ||= reopening !== "undercut";
    this.greetings++;
    const kept = this.queue ? this.unconfirmed(this.queue) : this.outbox.read();
    // An edit that was never sent could be mistaken for one just like it from another window.
    const unconfirmed = kept?.edits.slice(0, kept.sent) ?? [];
    const version = kept ? kept.version : this.lastShown;
    const copy = this.queue ? undefined : this.outbox.copy?.name;
    this.line.send({ type: "open", writer: this.outbox.name, version, unconfirmed, copy });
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
    if (this.reopening && reply.type !== "opened") return;
    switch (reply.type) {
      case "opened":
        return this.resume(reply);
      case "steps":
        if (!(await this.makeWayFor(reply))) return this.greet("cut out");
        return this.isUndercutBy(reply) ? this.greet("undercut") : this.catchUp(reply);
      case "formats":
        return this.correct(reply.ranges, reply.formats);
      case "saved":
        this.queue!.confirm(reply.count);
        [this.version, this.obstacle.value] = [reply.version, null];
        [this.seen, this.isInDoubt] = [reply.version.operations, false];
        this.recall();
        return this.proceed();
      case "stale":
        // Nothing may be left to send, and so no "saved" may come to say that the peer answers.
        if (this.obstacle.value === "unreachable") this.obstacle.value = null;
        this.recall();
        return this.proceed();
      case "refused":
        this.isInDoubt ||= reply.problem.kind === "failed";
        this.recall();
        this.stall(new Problem(reply.problem.kind, reply.problem.cause));
        return this.screen ? this.wait(RETRY_MS, () => this.proceed()) : this.end();
      case "marks":
        return this.screen?.mark(reply, this.queue!.locator());
      default:
        unhandled(reply);
    }
  }

  private recall() {
    this.isInFlight = false;
    if (!this.isInDoubt) this.queue!.recall();
  }

  private async resume(opening: Opening) {
    const { text, saved, steps, formats, changes_verdicts, is_own } = opening;
    const [isFirst, hasTriedApart, theirs] = [
      !this.queue,
      this.reopening === "apart",
      textOf(text),
    ];
    const queue = this.queue ?? this.open(theirs, opening);
    if (!isFirst && saved) {
      const confirmed = queue.steps.slice(0, Math.max(0, saved - this.savedSince.length));
      this.savedSince = [...this.savedSince, ...confirmed];
      queue.confirm(confirmed.length);
    }
    this.reopening = undefined;
    this.recall();
    if (typeof saved !== "number" || !theirs.eq(queue.confirmed)) {
      if (!isFirst) await this.awaitComposition(() => true);
      this.outbox.strand(queue.passages);
      const changes = queue.retype([], theirs);
      this.screen?.change(changes, queue.shownFormatting);
    }
    await this.makeWayFor(opening);
    const mayBeApart = queue.length > 0 && !hasTriedApart && !changes_verdicts && !is_own;
    if (mayBeApart && queue.isUndercutBy(composeInOrder(theirs, steps))) return this.sendApart();
    // A first text with no steps to come is shown with its formatting.
    return this.catchUp(opening, isFirst && !steps.length ? undefined : formats);
  }

  /** Shows the peer's text, with what an earlier page left unsaved. */
  private open(text: Text, { saved, steps, formats }: Opening): Queue {
    const queue = new Queue(text, steps.length ? undefined : toFormatting(text, formats));
    const kept = this.outbox.read();
    const { version = this.lastShown, edits = [] } = kept ?? {};
    [this.queue, this.version, this.seen] = [queue, version, version?.operations ?? 0];
    if (typeof saved === "number") {
      this.savedSince = edits.slice(0, saved);
      for (let index = saved; index < edits.length; index++)
        queue.pushSteps(edits[index], kept!.formats?.[index], kept!.typedOn?.[index] ?? this.seen);
    } else if (kept) this.outbox.strand(passagesIn(kept));
    this.countUnsaved(queue.strokes);
    this.screen?.open(queue.confirmed, queue.changes, queue.shownFormatting);
    return queue;
  }

  /** Whether a colleague has cut out words that the waiting edits touch, and not just crossed them by a key. */
  private isUndercutBy({ steps, is_own, changes_verdicts }: News): boolean {
    const queue = this.queue!;
    const mayCut = !is_own && !changes_verdicts && steps.some((step) => step.delete > 1);
    return mayCut && queue.length > 0 && queue.isUndercutBy(compose(queue.confirmed, steps));
  }

  /** Has the peer save all that waits on the text where it was typed, before anything is moved. */
  private async sendApart() {
    const queue = this.queue!;
    queue.join(0);
    const [typed] = queue.send();
    this.reopening = "apart";
    const replaces = await this.keepBeforeSending();
    this.line.send({ type: "apart", ...typed, replaces });
  }

  /**
   * Strands the typing that some news overturns, and lets an input method finish a word that it would disturb.
   * Says whether it could, as it cannot while the peer may be saving a part of that typing.
   */
  private async makeWayFor({ steps, changes_verdicts, is_own }: News): Promise<boolean> {
    const queue = this.queue!;
    const theirs = () => compose(queue.confirmed, steps);
    // The typing may be the rest of a figure whose start has just been excluded, and nothing would mark it,
    // since it would be signed after the exclusion.
    if (changes_verdicts && queue.length) this.strandSome(theirs(), isTouched);
    // Much news is applied in parts, between which nothing could be kept, so it always waits.
    const wasComposed = await this.awaitComposition(
      (screen) => steps.length > STEPS_AT_ONCE || screen.isDisturbedBy(theirs().map(queue.changes)),
    );
    // Typing cannot be signed as made apart from its author's own later edits, so it would land at the cut's
    // edge. That is right for keys that only crossed with the cut, since the cursor goes there too.
    const hasWaited = this.isReturning || wasComposed;
    if (!hasWaited || !is_own || changes_verdicts || !queue.length) return true;
    const cut = theirs();
    if (this.isInFlight && queue.passages.some((it) => isCutOut(it, cut))) return false;
    this.strandSome(cut, isCutOut);
    return true;
  }

  /** Says whether it had to wait. */
  private async awaitComposition(disturbs: (screen: Screen) => boolean): Promise<boolean> {
    let hasWaited = false;
    while (this.screen?.isComposing && disturbs(this.screen)) {
      // The peer's answers are queued behind this, so its silence means nothing.
      clearTimeout(this.waiting);
      await new Promise((wake) => setTimeout(wake, COMPOSITION_POLL_MS));
      hasWaited = true;
    }
    return hasWaited;
  }

  /** Strands the typing in each passage that a change of the peer's has overturned. */
  private strandSome(
    theirs: ChangeSet,
    isOverturned: (passage: Passage, by: ChangeSet) => boolean,
  ) {
    const queue = this.queue!;
    const { passages } = queue;
    const touched = passages.filter((passage) => isOverturned(passage, theirs));
    if (!touched.length) return;
    this.outbox.strand(touched);
    const others = passages.filter((it) => !touched.includes(it));
    const changes = queue.retype(others);
    this.screen?.change(changes, queue.shownFormatting);
  }

  /** Applies the steps, and then any formats, which are those of the whole document. */
  private async catchUp({ version, steps, is_own, accepted }: News, formats?: Formats) {
    const queue = this.queue!;
    for (let done = 0; done < steps.length; done += STEPS_AT_ONCE) {
      if (done) await nextTask().then(() => this.awaitComposition(() => true));
      const theirs = compose(queue.confirmed, steps.slice(done, done + STEPS_AT_ONCE));
      this.version = undefined;
      this.applyChanges(theirs, is_own, done + STEPS_AT_ONCE < steps.length ? [] : accepted);
    }
    if (formats) this.correct([[0, Infinity]], formats);
    [this.version, this.savedSince] = [version, []];
    [this.seen, this.isLive, this.isReturning] = [version.operations, true, false];
    if (this.obstacle.value === "unreachable" || !queue.length) this.obstacle.value = null;
    this.proceed();
  }

  private applyChanges(theirs: ChangeSet, isOwn: boolean, accepted?: Accepted[]) {
    const queue = this.queue!;
    const continues = isOwn && queue.isContinuedBy(theirs, this.outbox.hasCompany);
    const changes = queue.rebase(theirs, { isOwn, continues });
    this.screen?.change(changes, queue.shownFormatting, continues, accepted);
  }

  private correct(ranges: number[][], formats: Formats) {
    const queue = this.queue!;
    if (queue.correct(ranges, formats))
      this.screen?.change(ChangeSet.empty(queue.shown.length), queue.shownFormatting);
  }

  private proceed() {
    const { queue, version } = this;
    if (this.hasEnded) return;
    this.countUnsaved(queue?.strokes ?? 0);
    const isCatchingUp = !!queue && !version;
    if (!this.screen && !isCatchingUp && (!queue?.length || !this.isLive)) this.end();
    this.keepSoon();
    if (!queue || !this.isLive || !version || this.isInFlight) return;
    if (queue.length) void this.send(queue, version);
    else this.screen?.settled();
  }

  private async send(queue: Queue, version: Moment) {
    const [[first, ...later], greetings] = [queue.send(), this.greetings];
    this.isInFlight = true;
    const replaces = this.outbox.isEmpty ? undefined : await this.keepBeforeSending();
    if (greetings !== this.greetings) return;
    this.line.send({ type: "edit", base: version.operations, ...first, later, replaces });
    this.wait(PATIENCE_MS, () => this.isInFlight && this.stall("unreachable"));
  }

  /**
   * The peer knows a saved edit by what it does, so the disk must not have it in an earlier form. If the
   * disk refuses, this gives the copy that it is left with, of which the peer must be told.
   */
  private async keepBeforeSending(): Promise<OutdatedCopy | undefined> {
    return (await this.keep()) ? undefined : this.outbox.copy;
  }

  private countUnsaved(edits: number) {
    if (edits === this.unsaved.peek()) return;
    this.unsaved.value = edits;
    clearTimeout(this.lingering);
    if (edits) this.isSaving.value = true;
    else this.lingering = window.setTimeout(() => (this.isSaving.value = false), LINGER_MS);
  }

  private unconfirmed(queue: Queue): Unconfirmed {
    const { version, savedSince } = this;
    return {
      dossier: this.place.dossier,
      version,
      edits: queue.length ? [...savedSince, ...queue.steps] : [],
      formats: [...savedSince.map(() => null), ...queue.formats],
      typedOn: [...savedSince.map(() => 0), ...queue.typedOn],
      sent: savedSince.length + queue.sent,
      passages: queue.passages,
    };
  }

  /** With the peer away, each edit is written as soon as the disk has taken the last. */
  private keepSoon() {
    const isUrgent = !!this.obstacle.peek() || !this.queue?.length;
    if (isUrgent && !this.writes) void this.keep();
    else this.keeping ??= window.setTimeout(this.keep, KEEP_PAUSE_MS);
  }

  /** What is kept may be a little out of date: the peer will say how much of it was saved. */
  private readonly keep = async (): Promise<boolean> => {
    clearTimeout(this.keeping);
    this.keeping = undefined;
    const { queue } = this;
    if (!queue) return true;
    const { strokes } = queue;
    // Between two versions, what is on the disk is better than what could be written, unless it lacks typing.
    if (!this.version && strokes === this.kept.peek()) return true;
    this.writes++;
    const isKept = await this.outbox.write(this.unconfirmed(queue));
    this.writes--;
    this.lacksRoom.value = !isKept;
    if (isKept) this.kept.value = strokes;
    if (this.keeping) this.keepSoon();
    return isKept;
  };

  /** The browser asks before it lets a window go whose typing is not on its disk, since closing can cancel a write. */
  private readonly warnOfLoss = (event: BeforeUnloadEvent) => {
    void this.keep();
    if (this.queue?.length && !this.outbox.isOnDisk) event.preventDefault();
  };

  /** Unless there is unsaved text that could not be kept, in which case it goes on trying. */
  private end() {
    this.inTurn(async () => {
      const isKept = await this.keep();
      this.endUnseenSaving?.();
      if (!isKept && this.queue?.length) return;
      [this.queue, this.hasEnded] = [undefined, true];
      this.line.end();
      this.outbox.release();
      removeEventListener("beforeunload", this.warnOfLoss);
      removeEventListener("pagehide", this.keep);
    });
  }
}

/** Unlike a timer, this is not slowed in a window that is hidden. */
function nextTask(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((wake) => (port1.onmessage = wake));
}
