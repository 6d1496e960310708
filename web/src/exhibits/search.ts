// Finding words in the names of exhibits, and in the PDFs that are on this laptop. A search fetches
// nothing from colleagues, and what it reads is kept only in this page's memory.

import { useMemo } from "preact/hooks";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Exhibit } from "../peer/types";
import { contains, fold, fromWholeWord, toWholeWord } from "../words";
import { contentOf, PREVIEW_BYTES, typeOfHeld } from "./files";

/** A file that takes longer to read is passed over. */
const PATIENCE_MS = 20_000;
const CONTEXT_CHARS = 70;

/** One page's words, on one line. Folding seldom moves a letter far from its place. */
type PageText = { text: string; folded: string };

/** A passage on a page, or with no page the exhibit's name. */
type Hit = { exhibit: Exhibit; page?: number; passage: string };

/** By the id of the exhibit, whose bytes never change. One that is no PDF has null. */
const texts = new Map<string, PageText[] | null>();

export function useExhibitSearch(dossier: Dossier, words: string, mostHits: number) {
  const isWanted = words !== "";
  const listed = useAnswer(async () => {
    const { exhibits } = await dossier.get("exhibits");
    return exhibits.filter(({ deleted }) => !deleted);
  }, []);
  const exhibits = listed.value ?? [];
  const next = exhibits.find(({ id, here }) => here && !texts.has(id));
  useAnswer(async () => {
    if (isWanted && next) texts.set(next.id, await readPages(dossier, next).catch(() => []));
  }, [isWanted, next?.id]);
  const hits = useMemo(
    () => (isWanted ? exhibits.flatMap((it) => hitsIn(it, words)).slice(0, mostHits) : []),
    [words, listed.value, next?.id],
  );
  // Anyone can rename an exhibit, so a name is trusted only to say that a file may be a PDF.
  const isPdf = ({ id, name }: Exhibit) => texts.get(id) || /\.pdf( \(\d+\))?$/i.test(name);
  const unread = exhibits.filter((it) => isPdf(it) && !isReadWhole(texts.get(it.id)));
  const unknown = exhibits.filter((it) => !isPdf(it) && !it.here).length;
  return { hits, unread: unread.length, unknown, isReading: listed.isStale || !!next };
}

/** A page with no text may be a scan among pages that were typed. */
function isReadWhole(pages?: PageText[] | null): boolean {
  return !!pages?.length && pages.every(({ text }) => text);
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

function hitsIn(exhibit: Exhibit, words: string): Hit[] {
  const wanted = fold(words);
  const onPages = (texts.get(exhibit.id) ?? []).flatMap(({ text, folded }, index, all) => {
    const at = placeOf(wanted, folded, all[index + 1]?.folded);
    if (at < 0) return [];
    const [from, to] = [Math.max(0, at - CONTEXT_CHARS), at + wanted.length + CONTEXT_CHARS];
    const start = from ? fromWholeWord(text.slice(from, to)) : text.slice(0, to);
    return { exhibit, page: index + 1, passage: to < text.length ? toWholeWord(start) : start };
  });
  return contains(exhibit.name, words) ? [{ exhibit, passage: exhibit.name }, ...onPages] : onPages;
}

async function readPages(dossier: Dossier, { id, bytes }: Exhibit): Promise<PageText[] | null> {
  if ((await typeOfHeld(dossier, id)) !== "application/pdf") return null;
  if (bytes > PREVIEW_BYTES) return [];
  const pdf = new (await import("./pdf")).Pdf(await contentOf(dossier, id));
  const read = async () => {
    const pages = [];
    for (let number = 1; number <= (await pdf.pages()); number++) {
      const text = (await pdf.text(number)).normalize("NFKC").replace(/\s+/g, " ").trim();
      pages.push({ text, folded: fold(text) });
    }
    return pages;
  };
  const giveUp = new Promise<never>((_, reject) => setTimeout(reject, PATIENCE_MS));
  return Promise.race([read(), giveUp]).finally(() => pdf.close());
}
