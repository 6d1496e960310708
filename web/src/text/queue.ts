// The peer's text, and the edits typed on top of it that the peer has not confirmed.

import { ChangeSet, Text } from "@codemirror/state";
import type { Step } from "../peer/types";
import { toChanges, toSteps, toUnits } from "./units";

interface Edit {
  changes: ChangeSet;
  /** The same, as the peer takes it. */
  steps: Step[];
  /** The peer's version that was on screen. A colleague's later work is new to this edit. */
  typedOn: number;
}

export class Queue {
  /** The text on screen. */
  shown: Text;
  private edits: Edit[] = [];

  constructor(public confirmed: Text) {
    this.shown = confirmed;
  }

  get length(): number {
    return this.edits.length;
  }

  get first(): Step[] | undefined {
    return this.edits[0]?.steps;
  }

  get firstTypedOn(): number | undefined {
    return this.edits[0]?.typedOn;
  }

  get steps(): Step[][] {
    return this.edits.map((edit) => edit.steps);
  }

  /** All the edits as one change. */
  get changes(): ChangeSet {
    const none = ChangeSet.empty(this.confirmed.length);
    return this.edits.reduce((all, edit) => all.compose(edit.changes), none);
  }

  push(changes: ChangeSet, typedOn: number) {
    if (changes.empty) return;
    this.edits.push({ changes, steps: toSteps(this.shown, changes), typedOn });
    this.shown = changes.apply(this.shown);
  }

  pushSteps(steps: Step[], typedOn: number) {
    this.push(toChanges(this.shown, steps), typedOn);
  }

  confirm(count: number) {
    for (const edit of this.edits.splice(0, count))
      this.confirmed = edit.changes.apply(this.confirmed);
  }

  /**
   * Slips a change of the peer's in under the edits, and returns what it does to the text on screen.
   * Where both insert at one place ours goes first, beside the character that it was typed after.
   */
  rebase(theirs: ChangeSet): ChangeSet {
    const edits = this.edits.splice(0);
    this.shown = this.confirmed = theirs.apply(this.confirmed);
    for (const { changes, typedOn } of edits) {
      this.push(changes.map(theirs, true), typedOn);
      theirs = theirs.map(changes);
    }
    return theirs;
  }

  /** From the peer's positions to the screen's. */
  locator(): (points: number) => number {
    const { changes, confirmed } = this;
    return (points) => changes.mapPos(toUnits(confirmed, points), -1);
  }
}
