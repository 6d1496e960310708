// What this browser keeps of typing that is not saved: texts by name, on its disk, seen by every window.
//
// They are in IndexedDB, which can be told to sync. Chromium writes `localStorage` about once a minute.
// Outside the page's memory they are encrypted, and one that cannot be decrypted is left as it is.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { signal } from "@preact/signals";
import { Database } from "../peer/database";
import { decrypt, encrypt, isEncrypted, typingKey } from "../peer/secrecy";

const TYPING = /^(unsaved|stranded)\//;

const database = new Database("tideline-typing", "kept");
const otherWindows = new BroadcastChannel("tideline-typing");
/** A copy of the database, with whatever is on its way there. */
const stored = new Map<string, string>();
/** The texts of those that can be decrypted. */
const all = signal(new Map<string, string>());
/** For each name whose latest text from this window is not on the disk, the write that was to put it there. */
const unwritten = new Map<string, symbol>();
/** The names whose latest text the browser would not take. */
const refused = signal(new Set<string>());
/** Whether the disk may hold texts that this page has failed to read. */
export const isReadInPart = signal(false);
/** How often the copy of each has changed, so that a slow read does not put back an older text. */
const revisions = new Map<string, number>();
const listeners = new Set<(name: string) => void>();
let hasAskedToPersist = false;

/** The names that this window has locked. What others say of those is out of date. */
export const locked = new Set<string>();
/** A page that is being reloaded may take a moment to let go of its lock. */
export const LOCK_PATIENCE_MS = 500;

otherWindows.onmessage = ({ data: [name, form] }: MessageEvent<[string, string?]>) => {
  if (locked.has(name)) return;
  unwritten.delete(name);
  note(name, form);
  if (form) listeners.forEach((listener) => listener(name));
};

/** Until this has settled, nothing seems to be kept. */
export const loading = load().then(takeOverLocalStorage).catch(console.warn);

typingKey.subscribe(() => {
  decryptAll();
  void loading.then(encryptBare);
});

/** Whether some typing here is another key's, or has been altered. A screen that asks is redrawn when that changes. */
export function hasUnreadable(): boolean {
  return all.value.size < stored.size;
}

/** Those whose names begin so, in order of name. A screen that asks is redrawn when they change. */
export function keptUnder(prefix: string): [name: string, text: string][] {
  const found = [...all.value].filter(([name]) => name.startsWith(prefix));
  return found.sort(([one], [other]) => (one < other ? -1 : 1));
}

export function keptAs(name: string): string | undefined {
  return all.peek().get(name);
}

/** Whether only a page that was let in can have written it. Any page at this address can write a bare one. */
export function isAuthentic(name: string): boolean {
  return isEncrypted(stored.get(name) ?? "") && all.peek().has(name);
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
  return write(name, text && encrypt(name, text), text);
}

/** Tells the other windows of a text again, so that they watch over it. */
export function announce(name: string) {
  otherWindows.postMessage([name, stored.get(name)]);
}

/** Tells of each text that another window keeps, until the returned function is called. */
export function onKeptElsewhere(listener: (name: string) => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Reads one from the disk, since a window that has closed may not have told of its last change. Says whether it could. */
export async function reread(name: string): Promise<boolean> {
  const revision = revisions.get(name);
  try {
    const { result } = await database.use("readonly", (store) => store.get(name));
    if (isOnDisk(name) && revisions.get(name) === revision) note(name, result);
    return true;
  } catch (problem) {
    console.warn(problem);
    return false;
  }
}

function note(name: string, form?: string, text = form && decrypt(name, form)) {
  revisions.set(name, (revisions.get(name) ?? 0) + 1);
  if (form) stored.set(name, form);
  else stored.delete(name);
  const next = new Map(all.peek());
  if (text) next.set(name, text);
  else next.delete(name);
  all.value = next;
}

/** Reads those of which this page knows nothing yet. Each is read apart, so that a bad one hides no other. */
export async function load() {
  try {
    const { result } = await database.use("readonly", (store) => store.getAllKeys());
    const unknown = (result as string[]).filter((name) => !revisions.has(name));
    isReadInPart.value = (await Promise.all(unknown.map(reread))).includes(false);
  } catch (problem) {
    console.warn(problem);
    isReadInPart.value = true;
  }
}

function decryptAll() {
  const next = new Map(all.peek());
  for (const [name, form] of stored) {
    const text = next.get(name) ?? decrypt(name, form);
    if (text) next.set(name, text);
  }
  all.value = next;
}

/** Earlier releases kept texts bare. A window that is using one encrypts it when it next writes. */
function encryptBare() {
  const isBare = (name: string) =>
    TYPING.test(name) && stored.has(name) && !isEncrypted(stored.get(name)!);
  for (const name of typingKey.peek() ? [...stored.keys()].filter(isBare) : [])
    void navigator.locks.request(name, { ifAvailable: true }, async (lock) => {
      if (lock) await reread(name);
      if (lock && isBare(name) && isOnDisk(name))
        await write(name, encrypt(name, stored.get(name)!));
    });
}

async function write(name: string, form?: string, text?: string): Promise<boolean> {
  const [attempt, older] = [Symbol(), localStorage.getItem(name)];
  unwritten.set(name, attempt);
  note(name, form, text);
  announce(name);
  try {
    await database.use("readwrite", (store) => {
      if (older) store.put("taken", receiptFor(name, older));
      return form ? store.put(form, name) : store.delete(name);
    });
  } catch {
    // What has been saved or discarded must not come back, even if there is no database.
    if (!form) localStorage.removeItem(name);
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
  const names = Object.keys(localStorage).filter((name) => TYPING.test(name));
  const patience = new Promise((wake) => setTimeout(wake, LOCK_PATIENCE_MS));
  await Promise.race([Promise.allSettled(names.map(takeOver)), patience]);
}

/** Names the note that a text has been taken over, since a crash can undo its removal from `localStorage`. */
function receiptFor(name: string, text: string): string {
  return `taken/${bytesToHex(sha256(utf8ToBytes(name + text)))}`;
}
