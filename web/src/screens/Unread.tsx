// What has changed since the user last looked. Nothing counts as read until they say so: opening a
// long document is no sign that they saw a figure change in the middle of it.

import { useEffect, useState } from "preact/hooks";
import { Abridged } from "../parts/Abridged";
import { Failure } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import { Name, Sentence, Signature } from "../parts/Name";
import type { Events, Unread as News, UnreadDocument } from "../peer/types";
import { count, listOf, nameOf } from "../words";
import { Hunks } from "./Hunks";
import type { Within } from "./Shell";
import { Proposed } from "./Suggestions";

/** Each comparison reads the whole history, so only so many are fetched at a time. */
const DOCUMENTS_AT_A_TIME = 10;
/** A visit to a hub that brings nothing is no event, so the page has to ask. */
const NETWORK_REVIEW_MS = 2000;

const LISTS = [
  ["exhibits", "Exhibits"],
  ["others", "People and other changes"],
] as const;

/** How many cards the page has for some news. */
export function amountOf(news?: News | null): number {
  return news ? news.documents.length + LISTS.filter(([list]) => news[list].total).length : 0;
}

/** Such a document comes first, and never lies behind “Show more”. */
function mentionsUser({ remarks }: UnreadDocument): boolean {
  return remarks.some((it) => it.mentions_you);
}

/** Why colleagues may have done more than this page knows of. */
function doubtOf({
  isReachable,
  isAnswering,
  status,
}: Within["dossier"]): string | null | undefined {
  if (!isReachable.value) return "Tideline is not running on this computer.";
  if (!isAnswering.value) return "Tideline is not answering just now.";
  return status.value
    ? status.value.doubt
    : "This computer has not yet checked with your colleagues.";
}

export function Unread({ dossier }: Within) {
  const [readings, setReadings] = useState(0);
  const [wanted, setWanted] = useState(DOCUMENTS_AT_A_TIME);
  // The page holds still while it is read, so that nothing is marked as read unseen.
  const { value, failure } = useAnswer(() => dossier.get("unread"), [readings]);
  const marking = useAction();
  const markRead = (document?: string) =>
    marking.run(async () => {
      await dossier.post("unread", { version: value!.version, document });
      setReadings(readings + 1);
      await dossier.readReview();
    });
  const all = value?.documents ?? [];
  const urgent = all.filter(mentionsUser);
  const documents = [...urgent, ...all.filter((it) => !mentionsUser(it))];
  const shown = Math.max(wanted, urgent.length);
  useEffect(() => void dossier.refreshStatus(), [useTicks(NETWORK_REVIEW_MS)]);
  const doubt = doubtOf(dossier);
  const latest = dossier.unread.value;
  const hasNews = value && latest && latest.version !== value.version && amountOf(latest) > 0;
  return (
    <div class="page">
      <header>
        <h1>What changed</h1>
        {amountOf(value) > 1 && (
          <button disabled={marking.isBusy} onClick={() => markRead()}>
            Mark all as read
          </button>
        )}
      </header>
      <Failure message={failure ?? marking.failure} />
      {hasNews && (
        <p class="note">
          More has arrived since this page was opened.{" "}
          <button onClick={() => setReadings(readings + 1)}>Show it</button>
        </p>
      )}
      {value && doubt && (
        <p class="note">
          {doubt}{" "}
          {amountOf(value)
            ? "There may be more changes than these."
            : "Whether anything has changed is not known."}{" "}
          <a href={dossier.link("sync")}>See why</a>
        </p>
      )}
      {value && !amountOf(value) && !doubt && !hasNews && (
        <p>Nothing has changed since you last looked.</p>
      )}
      {documents.slice(0, shown).map((document) => (
        <article key={document.id} class="card" aria-label={document.name}>
          <Heading dossier={dossier} document={document} />
          {!document.is_new && (
            <Changes dossier={dossier} document={document.id} until={value!.version} />
          )}
          <Suggested dossier={dossier} document={document} />
          <Remarks dossier={dossier} document={document} />
          <div class="buttons start">
            <button disabled={marking.isBusy} onClick={() => markRead(document.id)}>
              Mark as read
            </button>
          </div>
        </article>
      ))}
      {documents.length > shown && (
        <div class="buttons start">
          <button onClick={() => setWanted(shown + DOCUMENTS_AT_A_TIME)}>
            Show more of the {count(documents.length, "document")}
          </button>
        </div>
      )}
      {LISTS.map(
        ([list, title]) =>
          !!value?.[list].total && (
            <article key={list} class="card" aria-label={title}>
              <h2>{title}</h2>
              <Happenings dossier={dossier} {...value[list]} />
              <div class="buttons start">
                <button disabled={marking.isBusy} onClick={() => markRead(list)}>
                  Mark as read
                </button>
              </div>
            </article>
          ),
      )}
    </div>
  );
}

function Happenings({ dossier, total, listed }: Within & Events) {
  return (
    <>
      {listed.map(({ author, summary, is_excluded, exhibit }) => (
        <p>
          <Name person={author} />{" "}
          {exhibit ? (
            <a href={dossier.link("exhibits", { document: exhibit })}>
              <bdi>{summary}</bdi>
            </a>
          ) : (
            <Sentence text={summary} />
          )}
          {is_excluded && ", which no longer counts"}.
        </p>
      ))}
      {total > listed.length && (
        <p class="note">Not listed: {count(total - listed.length, "more change")}.</p>
      )}
    </>
  );
}

function Heading({ dossier, document }: Within & { document: UnreadDocument }) {
  const { id, name, is_new, is_deleted, deleted_by, former_name, authors, excluded } = document;
  const unsettled = dossier.collisions.value.filter((place) => place.document === id).length;
  const facts = [
    is_new && "You have never marked it as read, so all of it is unread.",
    document.is_recovered && "It had been deleted, and is back.",
    is_deleted &&
      (deleted_by.length
        ? `${listOf(deleted_by.map(nameOf))} deleted it.`
        : "It is no longer listed."),
    former_name && `It was called “${former_name}”.`,
    authors.length > 0 && `${listOf(authors.map(nameOf))} worked on it.`,
    excluded.length > 0 && `Some work by ${listOf(excluded.map(nameOf))} no longer counts.`,
    ...document.answers.map(
      (number, nth) =>
        number > 0 && `${["Accepted", "Rejected"][nth]}: ${count(number, "suggestion")} of yours.`,
    ),
  ];
  return (
    <>
      <h2>
        <a href={dossier.link("write", { document: id })}>
          <bdi>{name}</bdi>
        </a>{" "}
        {unsettled > 0 && (
          <small class="badge warning">{count(unsettled, "place")} to settle</small>
        )}
      </h2>
      <p class="soft">{facts.filter(Boolean).join(" ")}</p>
    </>
  );
}

function Changes({ dossier, document, until }: Within & { document: string; until: string }) {
  const { value, failure } = useAnswer(
    () => dossier.get("unread/{document}/{until}", { document, until }),
    [until],
  );
  return (
    <>
      <Failure message={failure} />
      {value && <Hunks dossier={dossier} comparison={value} isBackward={false} />}
      {value?.is_cut_short && <p class="note">More has changed than can be listed here.</p>}
    </>
  );
}

function Suggested({ dossier, document }: Within & { document: UnreadDocument }) {
  return (
    <>
      {document.suggestions.map((it) => (
        <p class="said">
          <Signature signer={it.author} claimed={it.claimed_author} />{" "}
          <a href={dossier.link("write", { document: document.id, at: it.at, length: it.delete })}>
            suggests
          </a>
          : <Proposed suggestion={it} />
        </p>
      ))}
      {document.unlisted_suggestions > 0 && (
        <p class="note">
          Open the document to see {count(document.unlisted_suggestions, "more suggestion")}.
        </p>
      )}
    </>
  );
}

function Remarks({ dossier, document }: Within & { document: UnreadDocument }) {
  return (
    <>
      {document.remarks.map(({ id, author, text, at, mentions_you }) => (
        <p class={mentions_you ? "said note" : "said"}>
          <Name person={author} />{" "}
          <a href={dossier.link("write", { document: document.id, at, length: 0, remark: id })}>
            {mentions_you ? "mentioned you" : "commented"}
          </a>
          :{" "}
          <bdi>
            <Abridged text={text} />
          </bdi>
        </p>
      ))}
      {document.unlisted_remarks > 0 && (
        <p class="note">
          Open the document to read {count(document.unlisted_remarks, "more comment")}.
        </p>
      )}
    </>
  );
}
