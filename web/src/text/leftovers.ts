// All the typing that this browser keeps, whatever has become of its document. The browser's store is the only list of it.

import { signal } from "@preact/signals";
import type { Suggest } from "../peer/types";
import { keep, keptUnder, LOCK_PATIENCE_MS } from "./kept";
import { passagesIn } from "./outbox";
import { type Stranded, suggestedPassage } from "./stranded";

export interface Leftover {
  name: string;
  document: string;
  /** Only waiting edits record it. */
  dossier?: string;
  passages: Stranded[];
}

/** How to read each kind of entry, by the first part of its name. */
const READERS: Record<string, (text: string) => Pick<Leftover, "dossier" | "passages">> = {
  unsaved(text) {
    const unconfirmed = JSON.parse(text);
    return { dossier: unconfirmed.dossier, passages: passagesIn(unconfirmed) };
  },
  stranded: (text) => ({ passages: [JSON.parse(text)] }),
  suggested: (text) => ({ passages: (JSON.parse(text) as Suggest[]).map(suggestedPassage) }),
};

/** The names of those that are not merely on their way to the peer. */
const stuck = signal(new Set<string>());
let lastSeen = new Map<string, string>();

function entries(): [name: string, text: string][] {
  return Object.keys(READERS).flatMap((kind) => keptUnder(`${kind}/`));
}

/** A screen that asks is redrawn when they change. */
export function leftovers(isWanted: (name: string, document: string) => boolean): Leftover[] {
  return entries().flatMap(([name, text]) => {
    const [kind, document] = name.split("/");
    try {
      return isWanted(name, document) ? [{ name, document, ...READERS[kind](text) }] : [];
    } catch {
      // Any page at this address can write there, and its junk is nobody's typing.
      return [];
    }
  });
}

export function isLeftIn(document: string): boolean {
  return Object.keys(READERS).some((kind) => keptUnder(`${kind}/${document}/`).length);
}

export function isStuck(name: string): boolean {
  return stuck.value.has(name);
}

/** Takes for stuck each entry that is as it was at the last call, and from then until it is gone. */
export function noteStuck() {
  const [now, before] = [new Map(entries()), stuck.peek()];
  const names = [...now.keys()].filter((it) => before.has(it) || lastSeen.get(it) === now.get(it));
  lastSeen = now;
  if (names.length || before.size) stuck.value = new Set(names);
}

/** Fails while a window is still typing in it. */
export async function discard({ name }: Leftover) {
  const signal = AbortSignal.timeout(4 * LOCK_PATIENCE_MS);
  await navigator.locks
    .request(name, { signal }, () => keep(name))
    .catch(() => Promise.reject(new Error("Close the other window that has this typing first.")));
}
