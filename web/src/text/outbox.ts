// Edits that the peer has not confirmed, kept in the browser so that they outlive the page.
//
// Each window keeps its own, under a lock. A window that opens the document takes over any that
// nobody has locked, which is how they come back after a reload or a crash.

import type { Moment, Step } from "../peer/types";

export interface Unconfirmed {
  version: Moment;
  edits: Step[][];
}

export class Outbox {
  private constructor(
    /** Also the name by which the peer knows this queue of edits. */
    readonly name: string,
    readonly release: () => void,
  ) {}

  static async claim(document: string): Promise<Outbox> {
    for (const name of namesFor(document)) {
      const release = await lock(name);
      if (release) return new Outbox(name, release);
    }
    const name = `unsaved/${document}/${crypto.randomUUID()}`;
    return new Outbox(name, (await lock(name))!);
  }

  static isLeftIn(document: string): boolean {
    return namesFor(document).length > 0;
  }

  /** What has been typed into a document in any window, and is still not saved. */
  static unsavedIn(document: string): string[] {
    return namesFor(document).flatMap((name) => passagesOf(read(name)?.edits ?? []));
  }

  read(): Unconfirmed | null {
    return read(this.name);
  }

  /** Says whether the browser had room. */
  write(unconfirmed: Unconfirmed): boolean {
    try {
      if (unconfirmed.edits.length) localStorage.setItem(this.name, JSON.stringify(unconfirmed));
      else localStorage.removeItem(this.name);
      return true;
    } catch {
      return false;
    }
  }
}

function read(name: string): Unconfirmed | null {
  return JSON.parse(localStorage.getItem(name) ?? "null");
}

/** The text that some edits leave behind, worked out in code points and with no document. */
function passagesOf(edits: Step[][]): string[] {
  const passages: { at: number; chars: string[] }[] = [];
  for (const step of edits.flatMap((steps) => steps.toReversed())) {
    const last = passages.at(-1);
    const offset = last ? step.at - last.at : -1;
    if (last && offset >= 0 && offset <= last.chars.length) {
      last.chars = [
        ...last.chars.slice(0, offset),
        ...step.insert,
        ...last.chars.slice(offset + step.delete),
      ];
    } else {
      passages.push({ at: step.at, chars: [...step.insert] });
    }
  }
  return passages.map(({ chars }) => chars.join("")).filter(Boolean);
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
