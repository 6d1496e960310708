// Telling the user why the text has just changed under them.

import { signal } from "@preact/signals";
import type { Deed, Notice as News, Person, Role } from "./types";

const SHOWN = 3;

export interface Notice {
  /** Revocations that have come to stand, each with the role that its subject was then given. */
  removals: { by: Person; who: Person; role: Role | null }[];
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

  tally(update: Extract<News, { event: "updated" }>) {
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

    const removals = flipped.filter((deed) => deed.stands).map((deed) => removal(deed, now));
    const overturned = flipped.filter((deed) => !deed.stands);
    const [author] = excluded.keys();
    const sample = author && (await sampleOf(author));
    const notice = { removals, overturned, excluded, restored, sample };
    this.shown.value = [...this.shown.value, notice].slice(-SHOWN);
  }

  dismiss(notice: Notice) {
    this.shown.value = this.shown.value.filter((other) => other !== notice);
  }
}

/** A demotion is a revocation followed by a grant. */
function removal(revocation: Deed, deeds: Deed[]) {
  const who = revocation.who!;
  const grant = deeds.find(
    (deed) =>
      deed.kind === "grant" &&
      deed.stands &&
      deed.who?.key === who.key &&
      deed.follows.includes(revocation.id),
  );
  return { by: revocation.author, who, role: grant?.role ?? null };
}
