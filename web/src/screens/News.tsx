// The list of dossiers, with what is new in each and what waits for the user, most urgent first.

import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAnswer, useRetries } from "../parts/hooks";
import { get } from "../peer/client";
import type { DossierNews, NewsItem, NewsKind } from "../peer/types";
import { go, link, type Page } from "../route";
import { contains, count, STANDINGS } from "../words";
import { searchEverywhere } from "./Search";
import { openSwitcher } from "./Switcher";

/** An answer reads a few small records, and loads no dossier. */
const REFRESH_MS = 1000;
const LOOKING_MS = 250;

/** Where each kind is dealt with. */
const PAGES: Record<NewsKind, Page> = {
  damage: "write",
  step: "people",
  move: "write",
  mention: "write",
  sentences: "write",
  suggestions: "write",
  unread: "changes",
};
const URGENT: NewsKind[] = ["damage", "step", "move", "mention"];

export function useNews() {
  const [tries, retryIf] = useRetries(REFRESH_MS);
  const answer = useAnswer(() => get("news", { at_once: true }), [tries]);
  const all = answer.value && [...answer.value.dossiers, ...answer.value.quiet];
  retryIf(!answer.isStale, tries, all?.some((it) => it.is_looking) ? LOOKING_MS : REFRESH_MS);
  return { all, failure: answer.failure };
}

export function NewsList({ all, failure }: ReturnType<typeof useNews>) {
  const [filter, setFilter] = useState("");
  const words = filter.split(/\s+/);
  const fits = ({ name, items }: DossierNews) => {
    const said = [name, ...items.flatMap((it) => [it.label, it.words])].join(" ");
    return words.every((word) => contains(said, word));
  };
  const shown = all?.filter(fits) ?? [];
  const withNews = all?.filter(({ items }) => items.length).length ?? 0;
  const isLooking = all?.some((it) => it.is_looking);
  function search(event: Event) {
    event.preventDefault();
    searchEverywhere(filter);
  }
  return (
    <>
      <Failure message={failure} />
      {all?.length === 0 && (
        <p class="soft">
          None yet. A dossier is a set of documents, and the people who may work on them.
        </p>
      )}
      {all && all.length > 1 && (
        <>
          <form class="news-tools" role="search" onSubmit={search}>
            <input
              type="search"
              dir="auto"
              aria-label="Filter the dossiers"
              placeholder="Filter, by name or by news"
              onInput={({ currentTarget }) => setFilter(currentTarget.value)}
            />
            <button title="In every document, comment and exhibit">Search inside</button>
            <button type="button" title="Ctrl+O" onClick={openSwitcher}>
              Go to…
            </button>
          </form>
          <p class="soft" role="status">
            {withNews
              ? `${withNews} of ${count(all.length, "dossier")} ${withNews === 1 ? "has" : "have"} news${isLooking ? ", so far" : ""}.`
              : isLooking
                ? "Looking for news…"
                : "Nothing on this laptop is unread, and nothing waits for you."}
            {!shown.length && " None fits the filter."}
          </p>
        </>
      )}
      <ul class="cards news" aria-label="Dossiers">
        {shown.map((news) => (
          <Card key={news.id} {...news} />
        ))}
      </ul>
    </>
  );
}

function Card(news: DossierNews) {
  const { id, name, items, is_looking } = news;
  return (
    <li class={items.some(({ kind }) => URGENT.includes(kind)) ? "urgent" : ""}>
      <a href={link({ dossier: id, page: "write" })}>
        <bdi>{name ?? "Untitled dossier"}</bdi>
        <small>
          {particulars(news)}
          {is_looking && !items.length && " · looking for news…"}
        </small>
      </a>
      {!news.unreadable && items.map((item) => <Item dossier={id} item={item} />)}
    </li>
  );
}

function particulars(news: DossierNews): string {
  const { role, operations, complete, extract, moved_to, damaged, unreadable } = news;
  if (unreadable) return `Cannot be opened: ${unreadable}`;
  if (news.is_looking && !operations) return "Opening";
  const partial = extract ? "As a file gave it" : "Still arriving";
  const standing = !complete ? partial : role ? STANDINGS[role] : "Removed";
  const flags = [moved_to && "Moved to a new dossier", damaged && "Damaged"];
  return [...flags, standing, count(operations, "edit")].filter(Boolean).join(" · ");
}

function Item({ dossier, item }: { dossier: string; item: NewsItem }) {
  const { kind, label, words, document, at, remark } = item;
  const place = document ? { document, at: at ?? 0, length: 0, remark: remark ?? undefined } : {};
  return (
    <button class="quiet" onClick={() => go({ dossier, page: PAGES[kind], ...place })}>
      <span class={URGENT.includes(kind) ? "badge warning" : "badge"}>{label}</span>{" "}
      <span dir="auto">{words}</span>
    </button>
  );
}
