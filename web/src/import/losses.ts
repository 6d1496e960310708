// What an import or a paste could not carry over, and how the user is told of it.

export interface Loss {
  /** Such as "an equation". */
  what: string;
  /** The words that come before it, which are none at the very start. It is absent for the whole file. */
  after?: string;
}

export const TRACKED_CHANGES = "tracked changes";

/** How much of the text before a loss is quoted to say where it is. */
export const PLACE_CHARS = 40;
/** A notice has room for so many kinds of loss, and for so many places of each. */
const LISTED_KINDS = 30;
const LISTED_PLACES = 5;

/** One sentence that lists the losses with their places, or none if there are no losses. */
export function describeLosses(losses: Loss[]): string[] {
  const places = new Map<string, Set<string>>();
  for (const { what, after } of losses) {
    if (!places.has(what)) places.set(what, new Set());
    if (after !== undefined) places.get(what)!.add(after ? `after “${after}”` : "at the start");
  }
  const kinds = [...places].map(([what, all]) =>
    all.size ? `${what} (${abridged([...all], LISTED_PLACES).join(", ")})` : what,
  );
  return kinds.length ? [`Left out: ${abridged(kinds, LISTED_KINDS).join("; ")}.`] : [];
}

function abridged(items: string[], most: number): string[] {
  return items.length > most ? [...items.slice(0, most), `and ${items.length - most} more`] : items;
}
