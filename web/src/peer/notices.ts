// Telling the user why the text has just changed under them.

import { signal } from "@preact/signals";
import type { Deed, Notice as News, Person, Role } from "./types";

const SHOWN = 3;

export interface Notice {
  /** Revocations that have come to stand, each with the role that its subject was then given. */
  removals: { by: Person; who: Person; role: Role | null }[];
  /** Those that no longer do. */
  overturned: Deed[];
  /** By author, how many edits no longer count, and how many count again. */
  excluded: Map<string, number>;
  restored: Map<string, number>;
  /** Some of the text that went. */
  sample?: string;
}

export class Notices {
  readonly shown = signal<Notice[]>([]);
  private excluded = new Map<string, number>();
  private restored = new Map<string, number>();

  tally(update: Extract<News, { event: "updated" }>) {
    add(this.excluded, update.excluded);
    add(this.restored, update.restored);
  }

  async announce(before: Deed[], now: Deed[], sampleOf: (who: string) => Promise<string>) {
    const { excluded, restored } = this;
    [this.excluded, this.restored] = [new Map(), new Map()];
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

function add(totals: Map<string, number>, counts: Record<string, number>) {
  for (const [key, edits] of Object.entries(counts))
    totals.set(key, (totals.get(key) ?? 0) + edits);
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
