// Finding words in one dossier or in all, and saying where they were not looked for.

import { signal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { sought } from "../exhibits/highlighting";
import { Failure } from "../parts/Form";
import { useAnswer, useRetries } from "../parts/hooks";
import { withStriking } from "../parts/striking";
import { get } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Finding, Findings } from "../peer/types";
import { go, link, type Route } from "../route";
import { count, fromWholeWord, listOf, toWholeWord } from "../words";

const AT_A_TIME = 200;
/** The peer gives no more on either side of a hit. */
const CONTEXT_CHARS = 70;
/** How soon the peer is asked again while it is still reading, and while it lacks some exhibit. */
const READING_MS = 200;
const LACKING_MS = 2000;

/** The last search. It is kept out of the address, which the browser would remember. */
const search = signal({ words: "", shown: AT_A_TIME, isEverywhere: false });

export function searchEverywhere(words: string) {
  search.value = { ...search.value, words, shown: AT_A_TIME };
  go({ page: "search" });
}

/** The page that the first page leads to. */
export function SearchEverywhere() {
  useEffect(() => void (document.title = "Search · Tideline"), []);
  return (
    <main class="front wide">
      <a href="#/">‹ All dossiers</a>
      <Search />
    </main>
  );
}

/** Outside a dossier, it searches all. */
export function Search({ dossier }: { dossier?: Dossier }) {
  const { words, shown, isEverywhere } = search.value;
  const only = isEverywhere ? undefined : dossier?.id;
  const box = useRef<HTMLInputElement>(null);
  useEffect(() => {
    box.current?.focus();
    box.current?.select();
  }, []);
  const question = JSON.stringify([words, shown, only]);
  const [tries, retryIf] = useRetries(READING_MS);
  const ask = () => get("search", { words, dossier: only, limit: shown, at_once: true });
  // Work that is excluded meanwhile must leave the results.
  const { operations, excluded } = dossier?.status.value ?? {};
  const { value, failure, isStale } = useAnswer(
    async () => (words.trim() ? { question, ...(await ask()) } : undefined),
    [question, tries, operations, excluded],
  );
  const isReading = !!value && value.dossiers_to_read + value.exhibits_to_read > 0;
  const mayChange = isReading || !!failure || !only || !!value?.unsearched_exhibits;
  retryIf(!isStale && mayChange && !!words, tries, isReading ? READING_MS : LACKING_MS);
  const change = (to: Partial<typeof search.value>) =>
    (search.value = { ...search.value, shown: AT_A_TIME, ...to });
  return (
    <div class={dossier ? "page" : "searching"}>
      <h1>Search</h1>
      <input
        ref={box}
        type="search"
        dir="auto"
        value={words}
        aria-label={only ? "Search the dossier" : "Search every dossier"}
        placeholder="Words, or a “phrase”, in any title, document, comment or exhibit"
        onInput={({ currentTarget }) => change({ words: currentTarget.value })}
      />
      {dossier && (
        <label>
          <input
            type="checkbox"
            checked={isEverywhere}
            onChange={() => change({ isEverywhere: !isEverywhere })}
          />{" "}
          In every dossier
        </label>
      )}
      <Failure message={failure} />
      <p class="soft" role="status">
        {words.trim() &&
          (failure
            ? "The search did not finish."
            : value?.question === question
              ? progressOf(value)
              : "Searching…")}
      </p>
      {value && !isReading && <LeftOut findings={value} only={only} />}
      <ul class="cards hits">
        {value?.results.map((finding) => (
          <li>
            <Result finding={finding} only={only} />
          </li>
        ))}
      </ul>
      {value?.is_cut_short && (
        <button onClick={() => change({ shown: shown + AT_A_TIME })}>Show more results</button>
      )}
    </div>
  );
}

function progressOf({ results, is_cut_short, dossiers_to_read, exhibits_to_read }: Findings) {
  const left = [
    dossiers_to_read > 0 && count(dossiers_to_read, "dossier"),
    exhibits_to_read > 0 && count(exhibits_to_read, "exhibit"),
  ].filter((it) => it !== false);
  if (left.length) return `Searching… ${listOf(left)} still to be read.`;
  return `${is_cut_short ? "The first " : ""}${count(results.length, "result")}`;
}

function routeTo({ dossier, within, id: document, at, length, page, remark }: Finding): Route {
  if (within === "title") return { dossier, page: "write", document };
  if (within === "exhibit_name") return { dossier, page: "exhibits", document };
  if (within === "exhibit")
    return { dossier, page: "exhibits", document, ...(page ? { at: page } : { at, length }) };
  return { dossier, page: "write", document, at, length, remark: remark ?? undefined };
}

function Result({ finding, only }: { finding: Finding; only?: string }) {
  const { within, before, text, after, struck } = finding;
  const isName = within === "title" || within === "exhibit_name";
  const [lead, rest] = within === "exhibit" ? [before, after] : [leadUp(before), followOn(after)];
  const [start, length] = [before, text].map((it) => [...it].length);
  return (
    <a href={link(routeTo(finding))} onClick={() => (sought.value = finding)}>
      <small>
        {!only && [<bdi>{finding.dossier_name}</bdi>, " · "]}
        <Source {...finding} />
      </small>
      <span dir="auto">
        {isName
          ? text
          : [
              withStriking(lead, struck, start - [...lead].length),
              <mark>{withStriking(text, struck, start)}</mark>,
              withStriking(rest, struck, start + length),
            ]}
      </span>
    </a>
  );
}

function Source({ within, name, page, place, is_deleted, is_scattered }: Finding) {
  if (within === "title") return <>Title{is_deleted && " of a deleted document"}</>;
  return (
    <>
      {within === "comment" && ["Comment by ", <bdi>{place}</bdi>, " in "]}
      {page && `Page ${page} of `}
      {within === "exhibit_name" ? "Exhibit" : <bdi>{name}</bdi>}
      {within === "exhibit" && place && [" · ", <bdi>{place}</bdi>]}
      {is_deleted && " · deleted"}
      {is_scattered && within !== "exhibit" && " · the words are apart"}
    </>
  );
}

/** Everything that a search has not reached. */
function LeftOut({ findings, only }: { findings: Findings; only?: string }) {
  const { unsearched, unsearched_exhibits: total, unsearched_pdfs: pdfs } = findings;
  const exhibits = unsearched.filter(({ exhibit }) => exhibit);
  const kinds = [
    pdfs > 0 && count(pdfs, "PDF"),
    total > pdfs && count(total - pdfs, pdfs ? "other exhibit" : "exhibit"),
  ].filter((it) => it !== false);
  return (
    <>
      {unsearched
        .filter(({ exhibit }) => !exhibit)
        .map(({ name, reason }) => (
          <p class="note warning">
            <bdi>{name}</bdi> {reason}.
          </p>
        ))}
      {total > 0 && (
        <details>
          <summary>Not searched: {listOf(kinds)}, in whole or in part</summary>
          <ul aria-label="Exhibits that were not searched">
            {exhibits.map(({ dossier, dossier_name, exhibit, name, reason }) => (
              <li>
                {!only && [<bdi>{dossier_name}</bdi>, " · "]}
                <a href={link({ dossier, page: "exhibits", document: exhibit! })}>
                  <bdi>{name}</bdi>
                </a>{" "}
                {reason}.
              </li>
            ))}
            {total > exhibits.length && <li>And {total - exhibits.length} more.</li>}
          </ul>
        </details>
      )}
      {findings.has_excluded_work && <p class="soft">This search leaves out excluded work.</p>}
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
