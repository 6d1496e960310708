import { useEffect, useRef, useState } from "preact/hooks";
import { useExhibitSearch } from "../exhibits/search";
import { REMARK_CHARS } from "../parts/Abridged";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Name } from "../parts/Name";
import { contains, count, fromWholeWord, shorten, toWholeWord } from "../words";
import type { Within } from "./Shell";

/** The peer lists no more, and gives no more on either side of each. */
const MOST_HITS = 200;
const CONTEXT_CHARS = 70;

export function Search({ dossier }: Within) {
  const [words, setWords] = useState("");
  const box = useRef<HTMLInputElement>(null);
  useEffect(() => box.current?.focus(), []);
  const {
    value: hits = [],
    failure,
    isStale,
  } = useAnswer(async () => (words ? dossier.get("search", { words }) : []), [words]);
  const remarks = dossier.threads.value
    .flatMap((thread) =>
      thread.remarks
        .filter(({ text }) => words && contains(text, words))
        .map((remark) => ({ ...thread, ...remark })),
    )
    .slice(0, MOST_HITS);
  const titles = (dossier.documents.value ?? [])
    .filter(({ name }) => words && contains(name, words))
    .slice(0, MOST_HITS);
  const exhibits = useExhibitSearch(dossier, words, MOST_HITS);
  const nameOf = (document: string) => <bdi>{dossier.document(document)?.name}</bdi>;
  const total =
    Math.max(hits.length, titles.length, remarks.length, exhibits.hits.length) < MOST_HITS
      ? count(titles.length + hits.length + remarks.length + exhibits.hits.length, "result")
      : `The first ${MOST_HITS} results`;
  return (
    <div class="page">
      <h1>Search</h1>
      <input
        ref={box}
        type="search"
        dir="auto"
        aria-label="Search the dossier"
        placeholder="Words in any title, document, comment or PDF"
        onInput={({ currentTarget }) => setWords(currentTarget.value)}
      />
      <Failure message={failure} />
      <p class="soft" role="status">
        {words && (isStale || exhibits.isReading ? "Searching…" : total)}
      </p>
      {words && exhibits.unread > 0 && !exhibits.isReading && (
        <p class="soft">
          Not searched: {count(exhibits.unread, "PDF")}, for being only on other laptops, too large,
          or without text on some or all pages.
        </p>
      )}
      {words && exhibits.unknown > 0 && !exhibits.isReading && (
        <p class="soft">
          Not searched, though it may be a PDF under another name:{" "}
          {count(exhibits.unknown, "exhibit")} that this laptop does not hold.
        </p>
      )}
      <ul class="cards hits">
        {titles.map(({ id, name }) => (
          <li>
            <a href={dossier.link("write", { document: id })}>
              <small>Title</small>
              <span dir="auto">{name}</span>
            </a>
          </li>
        ))}
        {hits.map(({ document, at, before, text, after }) => (
          <li>
            <a href={dossier.link("write", { document, at, length: [...text].length })}>
              <small>{nameOf(document)}</small>
              <span dir="auto">
                {leadUp(before)}
                <mark>{text}</mark>
                {followOn(after)}
              </span>
            </a>
          </li>
        ))}
        {remarks.map(({ document, at, author, text }) => (
          <li>
            <a href={dossier.link("write", { document, at })}>
              <small>
                Comment by <Name person={author} /> in {nameOf(document)}
              </small>
              <span dir="auto">{shorten(text, REMARK_CHARS)}</span>
            </a>
          </li>
        ))}
        {exhibits.hits.map(({ exhibit, page, passage }) => (
          <li>
            <a href={dossier.link("exhibits", { document: exhibit.id, at: page })}>
              <small>
                {page ? (
                  <>
                    Page {page} of <bdi>{exhibit.name}</bdi>
                  </>
                ) : (
                  "Exhibit"
                )}
              </small>
              <span dir="auto">{passage}</span>
            </a>
          </li>
        ))}
      </ul>
    </div>
  );
}

function leadUp(before: string): string {
  const line = before.split("\n").at(-1)!;
  return [...line].length < CONTEXT_CHARS ? line : fromWholeWord(line);
}

function followOn(after: string): string {
  const [line] = after.split(/\r?\n/);
  return [...line].length < CONTEXT_CHARS ? line : toWholeWord(line);
}
