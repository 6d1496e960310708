// Edits that the peer has not confirmed, kept in the browser so that they outlive the page.
//
// Each window keeps its own, under a lock. Any window can take over one that nobody has locked,
// which is how they come back after a reload or a crash. Each is signed, since a page that was loaded
// from whoever had the peer's port can write to the same storage.

import { signal } from "@preact/signals";
import { signed } from "../peer/secret";
import type { Formats, Moment, Step } from "../peer/types";
import { type Passage, wordsOf } from "./passages";
import { strandedIn } from "./stranded";

/** Changes when an outbox is let go or another window writes one, so that screens are drawn afresh. */
const changes = signal(0);
const noteChange = () => void (changes.value = changes.peek() + 1);
addEventListener("storage", ({ key }) => key?.startsWith("unsaved/") && noteChange());

export interface Unconfirmed {
  /** Absent if the text was between two of the peer's versions. */
  version?: Moment;
  /** The version since which the page knew all that had changed. */
  first?: Moment;
  edits: Step[][];
  /** What each of the edits formats, if anything. */
  formats?: (Formats | undefined | null)[];
  /** The version that was on screen when each was typed. */
  typedOn?: number[];
  /** The same edits, for when the peer does not know the version. */
  passages?: Passage[];
}

export class Outbox {
  private constructor(
    private readonly document: string,
    /** Also the name by which the peer knows this queue of edits. */
    readonly name: string,
    private readonly unlock: () => void,
  ) {}

  /** Those that no window is using, each of which must be released. */
  static async *abandonedIn(document: string): AsyncGenerator<Outbox> {
    for (const name of namesFor(document)) {
      const unlock = await lock(name);
      if (unlock) yield new Outbox(document, name, unlock);
    }
  }

  /** An abandoned one if there is any, and otherwise a new one. */
  static async claim(document: string): Promise<Outbox> {
    for await (const outbox of Outbox.abandonedIn(document)) return outbox;
    const name = `unsaved/${document}/${crypto.randomUUID()}`;
    return new Outbox(document, name, (await lock(name))!);
  }

  /** Tells of each that another window lets go of unsaved, until the returned function is called. */
  static onAbandoned(tell: () => void): () => void {
    const [awaited, stop] = [new Set<string>(), new AbortController()];
    const awaitLock = async ({ key }: StorageEvent) => {
      if (!key?.startsWith("unsaved/") || awaited.has(key)) return;
      awaited.add(key);
      await navigator.locks.request(key, () => {});
      awaited.delete(key);
      if (!stop.signal.aborted && localStorage.getItem(key)) tell();
    };
    addEventListener("storage", awaitLock, { signal: stop.signal });
    return () => stop.abort();
  }

  static countIn(document: string): number {
    return namesFor(document).length;
  }

  /** Waits until no window is saving an outbox of this document out of sight. */
  static async afterUnseenSaving(document: string) {
    await navigator.locks.request(`unseen/${document}`, () => {});
  }

  static isLeftIn(document: string): boolean {
    void changes.value;
    return namesFor(document).length > 0 || strandedIn(document).length > 0;
  }

  /** What has been typed into a document in any window, and is still not saved. */
  static unsavedIn(document: string): string[] {
    const waiting = namesFor(document).flatMap((name) => wordsOf(read(name)?.edits ?? []));
    const stranded = strandedIn(document).flatMap(([, { changes }]) => changes);
    return [...waiting, ...stranded.map(({ insert }) => insert).filter((words) => words)];
  }

  /** Whether another outbox holds edits of the same document. */
  get hasCompany(): boolean {
    void changes.value;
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
    noteChange();
  }

  /** What no page of this peer's has signed comes without its version, and must only be shown. */
  read(): (Unconfirmed & { isUnsigned?: boolean }) | null {
    const { signature, ...unconfirmed } = read(this.name) ?? { edits: [] };
    if (!unconfirmed.edits.length) return null;
    const isOwn = !!signature && signature === this.sign(unconfirmed);
    return isOwn ? unconfirmed : { ...unconfirmed, version: undefined, isUnsigned: true };
  }

  /** Says whether the browser had room. */
  write(unconfirmed: Unconfirmed): boolean {
    try {
      const kept = () => JSON.stringify({ ...unconfirmed, signature: this.sign(unconfirmed) });
      if (unconfirmed.edits.length) localStorage.setItem(this.name, kept());
      else localStorage.removeItem(this.name);
      return true;
    } catch {
      return false;
    }
  }

  private sign(unconfirmed: Unconfirmed): string | undefined {
    return signed("kept", this.name, JSON.stringify(unconfirmed));
  }
}

function read(name: string): (Unconfirmed & { signature?: string }) | null {
  return JSON.parse(localStorage.getItem(name) ?? "null");
}

function namesFor(document: string): string[] {
  return Object.keys(localStorage).filter((name) => name.startsWith(`unsaved/${document}/`));
}

/** A page that is being reloaded may take a moment to let go. */
const LOCK_PATIENCE_MS = 500;

function lock(name: string): Promise<(() => void) | null> {
  return new Promise((answer) => {
    const hold = () => new Promise<void>((release) => answer(release));
    const signal = AbortSignal.timeout(LOCK_PATIENCE_MS);
    navigator.locks.request(name, { signal }, hold).catch(() => answer(null));
  });
}
