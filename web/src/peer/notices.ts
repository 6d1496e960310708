// Telling the user why the text has just changed under them.

import { signal } from "@preact/signals";
import type { Deed, Notice as News, Person, Role } from "./types";

const SHOWN = 3;

export interface Notice {
  /** Revocations that have come to stand, each with the role that its subject was then given. */
  removals: { id: string; by: Person; who: Person; role: Role | null }[];
  /** Those that no longer do. */
  overturned: Deed[];
  /** The keys of those whose work no longer counts, and of those whose work counts again. */
  excluded: Set<string>;
  restored: Set<string>;
  /** Some of the text that went. */
  sample?: string;
}

export class Notices {
  readonly shown = signal<Notice[]>([]);
  /** A word about something that the user has just done, such as dropping a file. */
  readonly message = signal("");
  private excluded = new Set<string>();
  private restored = new Set<string>();

  /** An update takes back what it reverses of those before it, as a later notice does. */
  tally(update: Extract<News, { event: "updated" }>) {
    for (const key in update.excluded) this.restored.delete(key);
    for (const key in update.restored) this.excluded.delete(key);
    for (const key in update.excluded) this.excluded.add(key);
    for (const key in update.restored) this.restored.add(key);
  }

  async announce(before: Deed[], now: Deed[], sampleOf: (who: string) => Promise<string>) {
    const { excluded, restored } = this;
    [this.excluded, this.restored] = [new Set(), new Set()];
    const stood = new Set(before.filter((deed) => deed.stands).map((deed) => deed.id));
    const flipped = now.filter(
      (deed) => before.length && deed.kind === "revoke" && deed.stands !== stood.has(deed.id),
    );
    if (!flipped.length && !excluded.size && !restored.size) return;

    const removals = flipped.filter((deed) => deed.stands).map(removal);
    const overturned = flipped.filter((deed) => !deed.stands);
    const [author] = excluded.keys();
    const sample = author && (await sampleOf(author));
    const notice = { removals, overturned, excluded, restored, sample };
    const stillTrue = this.shown.value.flatMap((it) => withoutUndone(it, notice) ?? []);
    this.shown.value = [...stillTrue, notice].slice(-SHOWN);
  }

  dismiss(notice: Notice) {
    this.shown.value = this.shown.value.filter((other) => other !== notice);
  }
}

/** What is left of an earlier notice once the things that a later one reverses are taken out. */
function withoutUndone(earlier: Notice, later: Notice): Notice | undefined {
  const isAmong = (deeds: { id: string }[], id: string) => deeds.some((it) => it.id === id);
  const except = (keys: Set<string>, others: Set<string>) =>
    new Set([...keys].filter((key) => !others.has(key)));
  const removals = earlier.removals.filter(({ id }) => !isAmong(later.overturned, id));
  const overturned = earlier.overturned.filter(({ id }) => !isAmong(later.removals, id));
  const excluded = except(earlier.excluded, later.restored);
  const restored = except(earlier.restored, later.excluded);
  if (!removals.length && !overturned.length && !excluded.size && !restored.size) return;
  const [sampled] = earlier.excluded;
  const sample = excluded.has(sampled) ? earlier.sample : undefined;
  return { removals, overturned, excluded, restored, sample };
}

function removal({ id, author, who, demotes_to }: Deed) {
  return { id, by: author, who: who!, role: demotes_to ?? null };
}
