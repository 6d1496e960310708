// Finding words in one dossier, and saying where they were not looked for.

import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { type Gap, type Hit as ExhibitHit, useExhibitSearch } from "../exhibits/search";
import { REMARK_CHARS } from "../parts/Abridged";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Name } from "../parts/Name";
import { withStriking } from "../parts/striking";
import type { Hit } from "../peer/types";
import { hasAll, termsOf } from "../text/query";
import { count, fromWholeWord, listOf, shorten, toWholeWord } from "../words";
import type { Within } from "./Shell";

const AT_A_TIME = 200;
/** The peer gives no more on either side of a hit. */
const CONTEXT_CHARS = 70;

/** The last search in each dossier. It is kept out of the address, which the browser would remember. */
const searches = new Map<string, { words: string; shown: number }>();

export function Search({ dossier }: Within) {
  const [search, setSearch] = useState(searches.get(dossier.id) ?? { words: "", shown: AT_A_TIME });
  searches.set(dossier.id, search);
  const { words, shown } = search;
  const terms = termsOf(words);
  const box = useRef<HTMLInputElement>(null);
  useEffect(() => {
    box.current?.focus();
    box.current?.select();
  }, []);
  const {
    value: hits = [],
    failure,
    isStale,
  } = useAnswer(
    async () => (terms.length ? dossier.get("search", { words, limit: shown }) : []),
    [search],
  );
  const exhibits = useExhibitSearch(dossier, terms, shown + 1);
  const titles = dossier.everyDocument.value.filter(({ name }) => hasAll(name, terms));
  useEffect(() => dossier.followThreads(), [dossier]);
  const remarks = dossier.threads.value.flatMap((thread) =>
    thread.remarks
      .filter(({ text }) => hasAll(text, terms))
      .map((remark) => ({ ...thread, ...remark })),
  );
  const deleted = new Set(dossier.deleted.value.map(({ id }) => id));
  // Only those that are shown are drawn.
  const results: (() => ComponentChildren)[] = [
    ...titles.map(({ id, name }) => () => (
      <a href={dossier.link("write", { document: id })}>
        <small>Title{deleted.has(id) && " of a deleted document"}</small>
        <span dir="auto">{name}</span>
      </a>
    )),
    ...hits.map((hit) => () => <InDocument dossier={dossier} hit={hit} />),
    ...remarks.map(({ id, document, at, author, text }) => () => (
      <a href={dossier.link("write", { document, at, length: 0, remark: id })}>
        <small>
          Comment by <Name person={author} /> in <bdi>{dossier.document(document)?.name}</bdi>
        </small>
        <span dir="auto">{shorten(text, REMARK_CHARS)}</span>
      </a>
    )),
    ...exhibits.hits.map((hit) => () => <InExhibit dossier={dossier} hit={hit} />),
  ];
  const hasMore = results.length > shown || !!hits.at(-1)?.precedes_unlisted;
  const isBusy = isStale || exhibits.isReading;
  const problem = failure ?? exhibits.failure;
  const total = hasMore ? `The first ${count(shown, "result")}` : count(results.length, "result");
  return (
    <div class="page">
      <h1>Search</h1>
      <input
        ref={box}
        type="search"
        dir="auto"
        value={words}
        aria-label="Search the dossier"
        placeholder="Words, or a “phrase”, in any title, document, comment or exhibit"
        onInput={({ currentTarget }) => setSearch({ words: currentTarget.value, shown: AT_A_TIME })}
      />
      <Failure message={problem} />
      <p class="soft" role="status">
        {terms.length > 0 &&
          (isBusy ? "Searching…" : problem ? "The search did not finish." : total)}
      </p>
      {terms.length > 0 && !exhibits.isReading && (
        <LeftOut dossier={dossier} gaps={exhibits.gaps} />
      )}
      <ul class="cards hits">
        {results.slice(0, shown).map((draw) => (
          <li>{draw()}</li>
        ))}
      </ul>
      {hasMore && (
        <button onClick={() => setSearch({ words, shown: shown + AT_A_TIME })}>
          Show more results
        </button>
      )}
    </div>
  );
}

function InDocument({ dossier, hit }: Within & { hit: Hit }) {
  const { document, name, is_deleted, is_scattered, at, before, text, after, struck } = hit;
  const [lead, rest] = [leadUp(before), followOn(after)];
  const [start, length] = [before, text].map((it) => [...it].length);
  return (
    <a href={dossier.link("write", { document, at, length })}>
      <small>
        <bdi>{name}</bdi>
        {is_deleted && " · deleted"}
        {is_scattered && " · the words are apart"}
      </small>
      <span dir="auto">
        {withStriking(lead, struck, start - [...lead].length)}
        <mark>{withStriking(text, struck, start)}</mark>
        {withStriking(rest, struck, start + length)}
      </span>
    </a>
  );
}

function InExhibit({ dossier, hit: { exhibit, page, passage } }: Within & { hit: ExhibitHit }) {
  return (
    <a href={dossier.link("exhibits", { document: exhibit.id, at: page })}>
      <small>
        {page && `Page ${page} of `}
        {passage ? <bdi>{exhibit.name}</bdi> : "Exhibit"}
        {exhibit.deleted && " · deleted"}
      </small>
      <span dir="auto">
        {passage ? [passage.before, <mark>{passage.text}</mark>, passage.after] : exhibit.name}
      </span>
    </a>
  );
}

/** Everything in the dossier that a search does not reach. */
function LeftOut({ dossier, gaps }: Within & { gaps: Gap[] }) {
  const status = dossier.status.value;
  const pdfs = gaps.filter(({ isPdf }) => isPdf).length;
  const kinds = [
    pdfs > 0 && count(pdfs, "PDF"),
    gaps.length > pdfs && count(gaps.length - pdfs, pdfs ? "other exhibit" : "exhibit"),
  ];
  const others = [
    status && (!status.complete || status.damage) && "the part of the dossier that your copy lacks",
    !!status?.excluded && "excluded work",
    dossier.isCutShort.value && "the titles and comments beyond “Show more” at the side",
  ];
  const inWords = (items: unknown[]) => listOf(items.filter((it) => typeof it === "string"));
  return (
    <>
      {gaps.length > 0 && (
        <details>
          <summary>Not searched: {inWords(kinds)}, in whole or in part</summary>
          <ul aria-label="Exhibits that were not searched">
            {gaps.slice(0, AT_A_TIME).map(({ exhibit: { id, name }, reason }) => (
              <li>
                <a href={dossier.link("exhibits", { document: id })}>
                  <bdi>{name}</bdi>
                </a>{" "}
                {reason}.
              </li>
            ))}
            {gaps.length > AT_A_TIME && <li>And {gaps.length - AT_A_TIME} more.</li>}
          </ul>
        </details>
      )}
      {inWords(others) && <p class="soft">This search leaves out {inWords(others)}.</p>}
    </>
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
