// Comments and replies that are still being written. They outlive their box, and a reload.

import { signal } from "@preact/signals";
import { decrypt, encrypt, typingKey } from "../peer/secrecy";

const STORED_AS = "drafts";
const all = signal<Record<string, string | undefined>>({});

typingKey.subscribe(() => (all.value = { ...stored(), ...all.peek() }));

function stored() {
  try {
    return JSON.parse(decrypt(STORED_AS, sessionStorage.getItem(STORED_AS) ?? "{}") ?? "{}");
  } catch {
    return {};
  }
}

/** A comment's draft goes by the id of its document, and a reply's by that of its thread. */
export function draftOf(id: string): string | undefined {
  return all.value[id];
}

export function keepDraft(id: string, text: string | undefined) {
  all.value = { ...all.peek(), [id]: text };
  sessionStorage.setItem(STORED_AS, encrypt(STORED_AS, JSON.stringify(all.peek())));
}
