// Finding words in the names of exhibits, and in those that are on this laptop. A search fetches
// nothing from colleagues, and what it reads is kept only in this page's memory.

import { useMemo } from "preact/hooks";
import { useAnswer, useTicks } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Exhibit } from "../peer/types";
import { hasAll } from "../text/query";
import { contentOf, PREVIEW_BYTES, typeOfHeld } from "./files";
import { tooLarge } from "./limits";
import { type Passage, Searchable } from "./matching";
import { read, type Reading } from "./reading";

/** How often the list is read again, for files that have arrived since. */
const REFRESH_MS = 1000;

type Contents = Omit<Reading, "parts"> & { words: Searchable };

/** A match in an exhibit, on a page if it is a PDF; or with no passage, in its name. */
export type Hit = { exhibit: Exhibit; page?: number; passage?: Passage };

/** An exhibit that was searched only in part or not at all, and why. */
export type Gap = { exhibit: Exhibit; isPdf: boolean; reason: string };

/** By the id of the exhibit, whose bytes never change. */
const contents = new Map<string, Contents>();
/** Those that could not be read for a cause that may pass. */
const failed = new Set<string>();

/** It gives up to `most` hits. */
export function useExhibitSearch(dossier: Dossier, terms: string[], most: number) {
  const isWanted = terms.length > 0;
  const ticks = useTicks(REFRESH_MS);
  const { value, failure } = useAnswer(() => dossier.get("exhibits"), [isWanted && ticks]);
  const exhibits = (isWanted && value?.exhibits) || [];
  // Each search tries those again, and so does the return of the peer.
  const attempt = useMemo(() => {
    for (const id of failed) contents.delete(id);
    failed.clear();
    return {};
  }, [JSON.stringify(terms), !failure]);
  const next = exhibits.find(({ id, here }) => here && !contents.has(id));
  const reading = useAnswer(async () => {
    if (next && !contents.has(next.id)) contents.set(next.id, await contentsOf(dossier, next));
  }, [next?.id, attempt]);
  const listing = exhibits.map(({ id, name, deleted }) => `${id} ${deleted} ${name}`).join();
  const hits = useMemo(
    () => exhibits.reduce<Hit[]>((all, it) => all.concat(hitsIn(it, terms, most - all.length)), []),
    [JSON.stringify(terms), most, listing, next?.id],
  );
  const isReading = (!value && !failure) || !!next;
  return { hits, gaps: exhibits.flatMap(gapIn), isReading, failure: failure ?? reading.failure };
}

async function contentsOf(dossier: Dossier, { id, bytes }: Exhibit): Promise<Contents> {
  const readAll = async (): Promise<Reading> => {
    const type = await typeOfHeld(dossier, id);
    if (type.startsWith("image/")) return { parts: [], gap: "is a picture" };
    if (bytes > PREVIEW_BYTES)
      return { parts: [], isPdf: type === "application/pdf", gap: tooLarge(PREVIEW_BYTES) };
    return read(await contentOf(dossier, id));
  };
  const { parts, ...rest } = await readAll().catch(() => {
    failed.add(id);
    return { parts: [], gap: "could not be read" };
  });
  return { ...rest, words: new Searchable(parts, "isPdf" in rest && !!rest.isPdf) };
}

function gapIn(exhibit: Exhibit): Gap[] {
  const found = contents.get(exhibit.id);
  const reason = found ? found.gap : "is not on this laptop";
  const isPdf = found ? !!found.isPdf : /\.pdf( \(\d+\))?$/i.test(exhibit.name);
  return reason ? [{ exhibit, isPdf, reason }] : [];
}

function hitsIn(exhibit: Exhibit, terms: string[], most: number): Hit[] {
  if (most <= 0) return [];
  const { words, isPdf } = contents.get(exhibit.id) ?? {};
  const within = (words?.passages(terms, most) ?? []).map((passage) => ({
    exhibit,
    passage,
    page: isPdf ? passage.part + 1 : undefined,
  }));
  return hasAll(exhibit.name, terms) ? [{ exhibit }, ...within] : within;
}
