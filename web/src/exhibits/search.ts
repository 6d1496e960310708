// Finding words in the names of exhibits, and in those that are on this laptop. A search fetches
// nothing from colleagues, and what it reads is kept only in this page's memory.

import { useMemo } from "preact/hooks";
import { useAnswer, useTicks } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Exhibit } from "../peer/types";
import { hasAll } from "../text/query";
import { fold, fromWholeWord, toWholeWord } from "../words";
import { contentOf, PREVIEW_BYTES, typeOfHeld } from "./files";
import { tooLarge } from "./limits";
import { read, type Reading } from "./reading";

const CONTEXT_CHARS = 70;
/** How often the list is read again, for files that have arrived since. */
const REFRESH_MS = 1000;
/** A figure, or a letter of a script that puts spaces between its words and breaks lines only there. */
const PARTED = String.raw`[[\p{L}\p{N}]--[\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{sc=Hang}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}]]`;
/** All but fractions and what is raised or lowered, whose plain forms would read as another figure. */
const LEVEL_TEXT = /[^\p{No}\u2070-\u209f]+/gu;
/** A longer phrase is looked for only as it is spaced. */
const LOOSE_CHARS = 500;

/** The words of a page or a paragraph, on one line. */
type Line = { text: string; folded: string };
type Contents = Omit<Reading, "parts"> & { lines: Line[] };

/** A passage of an exhibit, on a page if it is a PDF; or else its name. */
export type Hit = { exhibit: Exhibit; page?: number; passage: string; isName?: boolean };

/** An exhibit that was searched only in part or not at all, and why. */
export type Gap = { exhibit: Exhibit; isPdf: boolean; reason: string };

/** By the id of the exhibit, whose bytes never change. */
const contents = new Map<string, Contents>();
/** Those that could not be read for a cause that may pass. */
const failed = new Set<string>();

export function useExhibitSearch(dossier: Dossier, terms: string[]) {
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
    () => exhibits.flatMap((it) => hitsIn(it, terms)),
    [JSON.stringify(terms), listing, next?.id],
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
  const texts = parts.map((it) =>
    it
      .replace(LEVEL_TEXT, (text) => text.normalize("NFKC"))
      .replace(/\s+/g, " ")
      .trim(),
  );
  return { ...rest, lines: texts.map((text) => ({ text, folded: fold(text) })) };
}

function gapIn(exhibit: Exhibit): Gap[] {
  const found = contents.get(exhibit.id);
  const reason = found ? found.gap : "is not on this laptop";
  const isPdf = found ? !!found.isPdf : /\.pdf( \(\d+\))?$/i.test(exhibit.name);
  return reason ? [{ exhibit, isPdf, reason }] : [];
}

/** The place in a line's text that corresponds to one among its folded letters. */
function unfolded({ text, folded }: Line, at: number): number {
  if (text.length === folded.length) return at;
  let [low, high] = [0, text.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (fold(text.slice(0, middle)).length < at) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Where some words begin on a page. They may run on to the next, or have been hyphenated at a line's end. */
function placeOf(wanted: string, page: string, next = ""): number {
  const joinings = (text: string) => [text, text.replaceAll("- ", "-"), text.replaceAll("- ", "")];
  const [pages, both] = [
    joinings(`${page} `),
    joinings(`${page} ${next.slice(0, 2 * wanted.length)}`),
  ];
  const places = both.map((text) => text.indexOf(wanted));
  return places.find((at, index) => at >= 0 && at < pages[index].length) ?? -1;
}

/**
 * Finds words whatever spaces they have, since a PDF has none and its reader guesses them from the gaps.
 * In scripts that part their words, only whole words are found so.
 */
function looseSpelling(wanted: string): RegExp {
  const letters = Array.from(
    wanted.replaceAll(" ", ""),
    (it) => `\\u{${it.codePointAt(0)!.toString(16)}}`,
  );
  const edge = `(?!(?<=${PARTED})${PARTED})`;
  return new RegExp(`(?=${letters[0]})${edge}${letters.join(" ?")}${edge}`, "v");
}

/**
 * Each page or paragraph that has all the terms. If none has, though the file as a whole does, then
 * each that has the rarest.
 */
function hitsIn(exhibit: Exhibit, terms: string[]): Hit[] {
  const { lines = [], isPdf } = contents.get(exhibit.id) ?? {};
  const find = (wanted: string) => {
    const loose = isPdf && wanted.length <= LOOSE_CHARS && looseSpelling(wanted);
    const places = lines.map(({ folded }, nth) => {
      const at = placeOf(wanted, folded, lines[nth + 1]?.folded);
      return at < 0 && loose ? folded.search(loose) : at;
    });
    return { wanted, places, count: places.filter((at) => at >= 0).length };
  };
  const found = terms.map(find).sort((one, other) => one.count - other.count);
  const [rarest] = found;
  const together = terms.length > 1 && rarest.count ? find(terms.join(" ")) : rarest;
  const hasEvery = (nth: number) =>
    together.places[nth] >= 0 || found.every(({ places }) => places[nth] >= 0);
  const isDispersed = !lines.some((_, nth) => hasEvery(nth));
  const within = lines.flatMap(({ text }, nth): Hit[] => {
    const { wanted, places } = together.places[nth] >= 0 ? together : rarest;
    if (places[nth] < 0 || !(isDispersed || hasEvery(nth))) return [];
    const [from, to] = [
      Math.max(0, unfolded(lines[nth], places[nth]) - CONTEXT_CHARS),
      unfolded(lines[nth], places[nth] + wanted.length) + CONTEXT_CHARS,
    ];
    const start = from ? fromWholeWord(text.slice(from, to)) : text.slice(0, to);
    const passage = to < text.length ? toWholeWord(start) : start;
    return [{ exhibit, page: isPdf ? nth + 1 : undefined, passage }];
  });
  const name = { exhibit, passage: exhibit.name, isName: true };
  return hasAll(exhibit.name, terms) ? [name, ...within] : within;
}
