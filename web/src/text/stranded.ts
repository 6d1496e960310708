// Typing that has no safe place in the text any more. It stays in the browser, and is shown as
// unsaved, until the user has dealt with it.

import { signal } from "@preact/signals";
import type { Passage } from "./passages";

export type Stranded = Pick<Passage, "was" | "changes">;

const PREFIX = "stranded/";
/** By the name under which each is stored. One for which the browser had no room is only here. */
const all = signal(new Map<string, Stranded>());

function readStored() {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(PREFIX));
  const stored = names.map((name) => [name, JSON.parse(localStorage.getItem(name)!)] as const);
  all.value = new Map([...all.peek(), ...stored]);
}

readStored();
addEventListener("storage", ({ key, newValue }) => {
  if (key?.startsWith(PREFIX)) newValue ? readStored() : discardStranded(key);
});
addEventListener("beforeunload", (event) => {
  if ([...all.peek().keys()].some((name) => !localStorage.getItem(name))) event.preventDefault();
});

export function strand(document: string, { was, changes }: Stranded) {
  const name = `${PREFIX}${document}/${crypto.randomUUID()}`;
  all.value = new Map(all.peek()).set(name, { was, changes });
  try {
    localStorage.setItem(name, JSON.stringify({ was, changes }));
  } catch {
    // It is still shown, and the browser asks before the window is closed.
  }
}

export function strandedIn(document: string): [name: string, Stranded][] {
  return [...all.value].filter(([name]) => name.startsWith(`${PREFIX}${document}/`));
}

export function discardStranded(name: string) {
  localStorage.removeItem(name);
  all.value = new Map([...all.peek()].filter(([other]) => other !== name));
}
