// Comments and replies that are still being written. They outlive their box, and a reload.

import { signal } from "@preact/signals";
import { decrypt, encrypt, typingKey } from "../peer/secrecy";
import type { Thread } from "../peer/types";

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
  const ended = text === undefined && { [`${id} sent`]: undefined };
  all.value = { ...all.peek(), ...ended, [id]: text };
  sessionStorage.setItem(STORED_AS, encrypt(STORED_AS, JSON.stringify(all.peek())));
}

/** By this the peer knows a draft that is sent again as it was, after its answer was lost. */
export function tokenFor(id: string): string {
  const [token, text] = JSON.parse(draftOf(`${id} sent`) ?? "[]");
  if (token && text === draftOf(id)) return token;
  const fresh = crypto.randomUUID();
  keepDraft(`${id} sent`, JSON.stringify([fresh, draftOf(id)]));
  return fresh;
}

let justBegun: string | undefined;

export function beginDraft(id: string, text: string) {
  justBegun = id;
  keepDraft(id, text);
}

/** Whether its box may take the keyboard. One that is merely drawn again must not. */
export function claimsFocus(id: string): boolean {
  const isNew = justBegun === id;
  if (isNew) justBegun = undefined;
  return isNew;
}

/** Whether a reply to a thread, or a new wording of one of its remarks, is being written. */
export function isWrittenIn({ id, remarks }: Thread): boolean {
  return [id, ...remarks.map((it) => rewordingOf(it.id))].some((it) => draftOf(it) !== undefined);
}

/** The first remark of a thread has the thread's id, by which the draft of a reply goes. */
export function rewordingOf(remark: string): string {
  return `${remark} reworded`;
}
