// What this browser keeps of typing that is not saved: texts by name, on its disk, seen by every window.
//
// They are in IndexedDB, which can be told to sync. Chromium writes `localStorage` about once a minute.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { signal } from "@preact/signals";
import { Database } from "../peer/database";

const database = new Database("tideline-typing", "kept");
const otherWindows = new BroadcastChannel("tideline-typing");
/** A copy of the database, with whatever is on its way there. */
const all = signal(new Map<string, string>());
/** For each name whose latest text from this window is not on the disk, the write that was to put it there. */
const unwritten = new Map<string, symbol>();
/** The names whose latest text the browser would not take. */
const refused = signal(new Set<string>());
/** How often the copy of each has changed, so that a slow read does not put back an older text. */
const revisions = new Map<string, number>();
const listeners = new Set<(name: string) => void>();
let hasAskedToPersist = false;

/** The names that this window has locked. What others say of those is out of date. */
export const locked = new Set<string>();
/** A page that is being reloaded may take a moment to let go of its lock. */
export const LOCK_PATIENCE_MS = 500;

otherWindows.onmessage = ({ data: [name, text] }: MessageEvent<[string, string?]>) => {
  if (locked.has(name)) return;
  unwritten.delete(name);
  note(name, text);
  if (text) listeners.forEach((listener) => listener(name));
};

/** Until this has settled, nothing seems to be kept. */
export const loading = load().catch(console.warn).then(takeOverLocalStorage).catch(console.warn);

/** Those whose names begin so, in order of name. A screen that asks is redrawn when they change. */
export function keptUnder(prefix: string): [name: string, text: string][] {
  const found = [...all.value].filter(([name]) => name.startsWith(prefix));
  return found.sort(([one], [other]) => (one < other ? -1 : 1));
}

export function keptAs(name: string): string | undefined {
  return all.peek().get(name);
}

export function isOnDisk(name: string): boolean {
  return !unwritten.has(name);
}

export function isRefused(name: string): boolean {
  return refused.value.has(name) && !isOnDisk(name);
}

/** Keeps a text, or with none forgets it. Says whether that has reached the disk. */
export function keep(name: string, text?: string): Promise<boolean> {
  if (text && !hasAskedToPersist) {
    hasAskedToPersist = true;
    // Unless it agrees, a browser that is short of room may clear the database.
    navigator.storage.persist().catch(console.warn);
  }
  return write(name, text);
}

/** Tells the other windows of a text again, so that they watch over it. */
export function announce(name: string) {
  otherWindows.postMessage([name, keptAs(name)]);
}

/** Tells of each text that another window keeps, until the returned function is called. */
export function onKeptElsewhere(listener: (name: string) => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Reads one from the disk, since a window that has closed may not have told of its last change. */
export async function reread(name: string) {
  const revision = revisions.get(name);
  try {
    const { result } = await database.use("readonly", (store) => store.get(name));
    if (isOnDisk(name) && revisions.get(name) === revision) note(name, result);
  } catch (problem) {
    console.warn(problem);
  }
}

function note(name: string, text?: string) {
  revisions.set(name, (revisions.get(name) ?? 0) + 1);
  const next = new Map(all.peek());
  if (text) next.set(name, text);
  else next.delete(name);
  all.value = next;
}

async function load() {
  const [names, texts] = await database.use("readonly", (it) => [it.getAllKeys(), it.getAll()]);
  const stored = names.result.map((name, index) => [name, texts.result[index]] as [string, string]);
  all.value = new Map([...stored.filter(([name]) => !revisions.has(name)), ...all.peek()]);
}

async function write(name: string, text?: string): Promise<boolean> {
  const [attempt, older] = [Symbol(), localStorage.getItem(name)];
  unwritten.set(name, attempt);
  note(name, text);
  announce(name);
  try {
    await database.use("readwrite", (store) => {
      if (older) store.put("taken", receiptFor(name, older));
      return text ? store.put(text, name) : store.delete(name);
    });
  } catch {
    // What has been saved or discarded must not come back, even if there is no database.
    if (!text) localStorage.removeItem(name);
    refused.value = new Set(refused.peek()).add(name);
    return false;
  }
  localStorage.removeItem(name);
  if (unwritten.get(name) !== attempt) return true;
  unwritten.delete(name);
  // A window that has opened meanwhile may have read the text before this one.
  announce(name);
  return true;
}

/** Earlier releases kept the same texts in `localStorage`. Each goes from there once it is on the disk here. */
async function takeOverLocalStorage() {
  const takeOver = (name: string) =>
    // A page of such a release may still be open, and holds this lock for as long as it writes.
    navigator.locks.request(name, async () => {
      const text = localStorage.getItem(name);
      if (!text) return;
      await reread(receiptFor(name, text));
      if (keptAs(receiptFor(name, text))) return localStorage.removeItem(name);
      await write(name, text);
      listeners.forEach((listener) => listener(name));
    });
  const names = Object.keys(localStorage).filter((name) => /^(unsaved|stranded)\//.test(name));
  const patience = new Promise((wake) => setTimeout(wake, LOCK_PATIENCE_MS));
  await Promise.race([Promise.allSettled(names.map(takeOver)), patience]);
}

/** Names the note that a text has been taken over, since a crash can undo its removal from `localStorage`. */
function receiptFor(name: string, text: string): string {
  return `taken/${bytesToHex(sha256(utf8ToBytes(name + text)))}`;
}
