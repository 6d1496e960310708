// Typing that has no safe place in the text any more. It stays in the browser, and is shown as
// unsaved, until the user has dealt with it.

import type { Suggest } from "../peer/types";
import { isOnDisk, keep, keptUnder } from "./kept";
import type { Passage } from "./passages";

export type Stranded = Pick<Passage, "was" | "changes">;

const PREFIX = "stranded/";

// One for which the browser had no room is still shown, but would go with the window.
addEventListener("beforeunload", (event) => {
  if (keptUnder(PREFIX).some(([name]) => !isOnDisk(name))) event.preventDefault();
});

export function strand(document: string, passages: Stranded[]) {
  const batch = `${PREFIX}${document}/${Date.now()}-${crypto.randomUUID()}`;
  for (const [index, { was, changes }] of passages.entries())
    void keep(`${batch}-${String(index).padStart(6, "0")}`, JSON.stringify({ was, changes }));
}

export function strandedIn(document: string): [name: string, Stranded][] {
  return keptUnder(`${PREFIX}${document}/`).map(([name, text]) => [name, JSON.parse(text)]);
}

export function suggestedPassage({ context, insert }: Suggest): Stranded {
  const { before, was, after } = context!;
  const change = { from: before.length, to: (before + was).length, insert: insert! };
  return { was: before + was + after, changes: [change] };
}
