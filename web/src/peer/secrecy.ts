// Encrypting the words that this browser stores, or passes between its windows. A page that was loaded
// from whoever had the peer's port can read both, but the key is only in the memory of a page that was let in.

import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { hexToBytes, managedNonce, utf8ToBytes } from "@noble/ciphers/utils.js";
import { signal } from "@preact/signals";

/** What earlier releases stored is JSON, which cannot begin so. */
const PREFIX = "encrypted:";
/** A function takes only so many arguments. */
const CHUNK_BYTES = 8192;

/** In hexadecimal. This page has it from when it is let in. */
export const typingKey = signal<string | undefined>(undefined);

const cipherFor = (name: string, key: string) =>
  managedNonce(xchacha20poly1305)(hexToBytes(key), utf8ToBytes(name));

export function isEncrypted(stored: string): boolean {
  return stored.startsWith(PREFIX);
}

/** The form in which to store a text under a name. A page with no key has only texts that were bare already. */
export function encrypt(name: string, text: string): string {
  const key = typingKey.peek();
  if (!key) return text;
  const bytes = cipherFor(name, key).encrypt(utf8ToBytes(text));
  let binary = "";
  for (let at = 0; at < bytes.length; at += CHUNK_BYTES)
    binary += String.fromCharCode(...bytes.subarray(at, at + CHUNK_BYTES));
  return PREFIX + btoa(binary);
}

/** The text that is stored under a name, unless it has been altered or this page lacks its key. */
export function decrypt(name: string, stored: string): string | undefined {
  if (!isEncrypted(stored)) return stored;
  const key = typingKey.peek();
  try {
    const binary = atob(stored.slice(PREFIX.length));
    const bytes = new Uint8Array(binary.length).map((_, at) => binary.charCodeAt(at));
    return key && new TextDecoder().decode(cipherFor(name, key).decrypt(bytes));
  } catch {
    return undefined;
  }
}
