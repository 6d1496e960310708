// Edits that the peer has not confirmed, kept in the browser so that they outlive it.
//
// A document has one queue, in which each window has one entry, under a lock. Any window takes over the
// entries that nobody has locked, oldest first, which is how they come back after a reload or a crash. Each
// is signed, since a page that was loaded from whoever had the peer's port can write to the same storage.

import { signed } from "../peer/secret";
import type { Formats, Moment, OutdatedCopy, Step } from "../peer/types";
import * as kept from "./kept";
import { type Passage, wordsOf } from "./passages";
import { strand, type Stranded, strandedIn } from "./stranded";

const PREFIX = "unsaved/";

export interface Unconfirmed {
  /** The id of the document's dossier. Without it, the edits wait until that is opened. */
  dossier?: string;
  /** The peer's version that the edits are made on. Without it they can only be shown. */
  version?: Moment;
  edits: Step[][];
  /** What each of the edits formats, if anything. */
  formats?: (Formats | undefined | null)[];
  /** The version that was on screen when each was typed. */
  typedOn?: number[];
  /** How many of the edits may have been sent. If that is not said, all may. */
  sent?: number;
  /** The same edits in their sentences, to be shown if the peer does not know the version. */
  passages?: Passage[];
}

export class Outbox {
  /** What the disk holds, which after a refused write is not the latest. */
  copy?: OutdatedCopy;

  private constructor(
    private readonly document: string,
    /** Also the name by which the peer knows this queue of edits. */
    readonly name: string,
    private readonly unlock: () => void,
  ) {
    this.copy = copyOf(read(name));
  }

  /** Those that no window is using, each of which must be released. */
  static async *abandonedIn(document: string): AsyncGenerator<Outbox> {
    await kept.loading;
    for (const name of namesFor(document)) {
      const unlock = await lock(name);
      if (!unlock) continue;
      await kept.reread(name);
      yield new Outbox(document, name, unlock);
    }
  }

  /** An abandoned one if there is any, and otherwise a new one. */
  static async claim(document: string): Promise<Outbox> {
    for await (const outbox of Outbox.abandonedIn(document)) {
      kept.announce(outbox.name);
      return outbox;
    }
    const name = `${PREFIX}${document}/${Date.now()}-${crypto.randomUUID()}`;
    return new Outbox(document, name, (await lock(name))!);
  }

  /** Tells of each that another window lets go of unsaved, until the returned function is called. */
  static onAbandoned(tell: () => void): () => void {
    let isWanted = true;
    const awaited = new Set<string>();
    const awaitLock = async (name: string) => {
      if (!name.startsWith(PREFIX) || awaited.has(name) || kept.locked.has(name)) return;
      awaited.add(name);
      await navigator.locks.request(name, () => kept.reread(name));
      awaited.delete(name);
      if (isWanted && kept.keptAs(name)) tell();
    };
    void kept.loading.then(() => kept.keptUnder(PREFIX).forEach(([name]) => awaitLock(name)));
    const stop = kept.onKeptElsewhere(awaitLock);
    return () => ((isWanted = false), stop());
  }

  /** Each document in which any window has unsaved edits, with its dossier. */
  static places(): Map<string, string> {
    const names = kept.keptUnder(PREFIX).map(([name]) => name);
    return new Map(
      names.flatMap((name) => {
        const dossier = read(name)?.dossier;
        return dossier ? [[name.split("/")[1], dossier]] : [];
      }),
    );
  }

  static countIn(document: string): number {
    return namesFor(document).length;
  }

  /** Waits until no window is saving an outbox of this document out of sight. */
  static async afterUnseenSaving(document: string) {
    await navigator.locks.request(`unseen/${document}`, () => {});
  }

  /** What has been typed into a document in any window, and is still not saved. */
  static unsavedIn(document: string): string[] {
    const waiting = namesFor(document).flatMap((name) => wordsOf(read(name)?.edits ?? []));
    const stranded = strandedIn(document).flatMap(([, { changes }]) => changes);
    return [...waiting, ...stranded.map(({ insert }) => insert).filter((words) => words)];
  }

  /** Whether another outbox holds edits of the same document. */
  get hasCompany(): boolean {
    return namesFor(this.document).some((name) => name !== this.name);
  }

  /** Tells every window that this is being saved out of sight, until the returned function is called. */
  beginUnseenSaving(): () => void {
    let end!: () => void;
    const ended = new Promise<void>((resolve) => (end = resolve));
    void navigator.locks.request(`unseen/${this.document}`, { mode: "shared" }, () => ended);
    return end;
  }

  release() {
    this.unlock();
  }

  /** Whether the last write has reached the disk. */
  get isOnDisk(): boolean {
    return kept.isOnDisk(this.name);
  }

  get isEmpty(): boolean {
    return !kept.keptAs(this.name) && this.isOnDisk;
  }

  /** What no page of this peer's has signed comes without its version, and must only be shown. */
  read(): Unconfirmed | null {
    const { signature, ...unconfirmed } = read(this.name) ?? { edits: [] };
    if (!unconfirmed.edits.length) return null;
    const isOwn = !!signature && signature === this.sign(unconfirmed);
    return isOwn ? unconfirmed : { ...unconfirmed, version: undefined };
  }

  /** Says whether it has reached the disk. */
  async write(unconfirmed: Unconfirmed): Promise<boolean> {
    const entry = unconfirmed.edits.length
      ? { ...unconfirmed, signature: this.sign(unconfirmed) }
      : undefined;
    const text = entry && JSON.stringify(entry);
    if (text === kept.keptAs(this.name) && this.isOnDisk) return true;
    const isKept = await kept.keep(this.name, text);
    if (isKept) this.copy = copyOf(entry);
    return isKept;
  }

  /** Shows some of its typing as unsaved, after which no message holds all that is on the disk. */
  strand(passages: Stranded[]) {
    strand(this.document, passages);
    if (passages.length) this.copy &&= { name: this.copy.name };
  }

  private sign(unconfirmed: Unconfirmed): string | undefined {
    return signed("kept", this.name, JSON.stringify(unconfirmed));
  }
}

/** An earlier release kept the edits alone, without their sentences. */
export function passagesIn({ passages, edits }: Unconfirmed): Stranded[] {
  const alone = (insert: string) => ({ was: "", changes: [{ from: 0, to: 0, insert }] });
  return passages ?? wordsOf(edits).map(alone);
}

type Entry = Unconfirmed & { signature?: string };

function copyOf(entry?: Entry | null): OutdatedCopy | undefined {
  return entry?.signature ? { name: entry.signature, edits: entry.edits.length } : undefined;
}

function read(name: string): Entry | null {
  return JSON.parse(kept.keptAs(name) ?? "null");
}

function namesFor(document: string): string[] {
  return kept.keptUnder(`${PREFIX}${document}/`).map(([name]) => name);
}

function lock(name: string): Promise<(() => void) | null> {
  return new Promise((answer) => {
    const hold = async () => {
      kept.locked.add(name);
      await new Promise<void>((release) => answer(release));
      kept.locked.delete(name);
    };
    const signal = AbortSignal.timeout(kept.LOCK_PATIENCE_MS);
    navigator.locks.request(name, { signal }, hold).catch(() => answer(null));
  });
}
