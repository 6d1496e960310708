// Comments and suggestions beside their lines. Only those of the text in sight have cards, so thousands cost nothing.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { route } from "../route";
import { isWrittenIn } from "../text/drafts";
import { Card, NewComment } from "./Comments";
import type { AtDesk } from "./Desk";
import { SuggestionCard, SuggestionsBar } from "./Suggestions";

const GAP_PX = 8;
/** More than fit beside any screen. The cursor's own is always among them. */
const MOST_CARDS = 30;
const NEW_COMMENT = "new";
const NARROW = matchMedia("(max-width: 52rem)");
const IN_HAND_ONLY: string[] = [];

export function Margin({ dossier, editor }: AtDesk) {
  useEffect(() => dossier.followThreads(), [dossier]);
  const track = useRef<HTMLDivElement>(null);
  const [inSight, setInSight] = useState<string[]>([]);
  const suggester = editor.suggester!;
  const threads = dossier.threads.value.filter(({ document }) => document === editor.document);
  const sought = threads.find(({ remarks }) => remarks.some(({ id }) => id === route.value.remark));
  const isBegun = editor.subject.value !== null;
  const current = isBegun
    ? NEW_COMMENT
    : (suggester.current.value ?? editor.thread.value ?? sought?.id);
  // A card that is being written in stays, wherever its words go and whoever resolves it.
  const inUse = threads.filter(isWrittenIn).map(({ id }) => id);

  function arrange() {
    // Below the text, a card takes room from it, and must not go because it has pushed its own words out of sight.
    if (NARROW.matches) return setInSight(IN_HAND_ONLY);
    const tops = editor.anchorsInSight(threads);
    if (isBegun) tops.set(NEW_COMMENT, editor.topOfSubject);
    const all = [...tops.keys()].sort((one, other) => tops.get(one)! - tops.get(other)!);
    const first = Math.max(0, all.indexOf(current!) - MOST_CARDS / 2);
    const ids = [...inUse.filter((it) => !tops.has(it)), ...all.slice(first, first + MOST_CARDS)];
    if (ids.join() !== inSight.join()) setInSight(ids);
    else if (track.current) stack(track.current, tops, current);
  }
  const latest = useRef(arrange);
  latest.current = arrange;
  useLayoutEffect(() => {
    arrange();
    const resizing = new ResizeObserver(() => latest.current());
    for (const card of track.current!.children) resizing.observe(card);
    return () => resizing.disconnect();
  });
  useEffect(() => editor.onRelayout(() => latest.current()), [editor]);

  const listed = new Map(suggester.listed.value.map((it) => [it.suggestion.id, it.suggestion]));
  const desk = { dossier, editor };
  const needed = NARROW.matches || isBegun ? [current ?? [], inUse].flat() : [];
  const ids = [...new Set(needed.filter((it) => !inSight.includes(it))), ...inSight];
  function cardOf(id: string) {
    const [thread, suggestion] = [threads.find((it) => it.id === id), listed.get(id)];
    if (id === NEW_COMMENT) return isBegun && <NewComment {...desk} />;
    if (suggestion) return <SuggestionCard {...desk} suggestion={suggestion} />;
    return thread && <Card {...desk} thread={thread} />;
  }
  return (
    <aside class="comments margin" aria-label="Comments and suggestions in sight">
      {suggester.total.value > 0 && <SuggestionsBar {...desk} />}
      <div ref={track} class="track" onWheel={(event) => editor.scrollBy(event)}>
        {ids.map((id) => (
          <div key={id} data-id={id} class={id === current ? "in-hand" : undefined}>
            {cardOf(id)}
          </div>
        ))}
      </div>
    </aside>
  );
}

/** Puts the card in hand, or else the first, level with its words, and the others as near theirs as there is room. */
function stack(track: HTMLElement, tops: Map<string, number>, inHand?: string) {
  const { top: origin, height: room } = track.getBoundingClientRect();
  const cards = Array.from(track.children as HTMLCollectionOf<HTMLElement>, (element) => {
    const wanted = Math.max(GAP_PX, (tops.get(element.dataset.id!) ?? origin) - origin);
    return { element, wanted, top: wanted, height: element.offsetHeight + GAP_PX };
  });
  const pushDown = (from: number) => {
    for (let nth = from + 1; nth < cards.length; nth++)
      cards[nth].top = Math.max(cards[nth].wanted, cards[nth - 1].top + cards[nth - 1].height);
  };
  pushDown(0);
  const pinned = cards.findIndex(({ element }) => element.dataset.id === inHand);
  if (pinned >= 0) {
    // It gives way to those above it, for as long as it stays in sight itself.
    const { wanted, height } = cards[pinned];
    const above = cards.slice(0, pinned).reduce((sum, it) => sum + it.height, GAP_PX);
    cards[pinned].top = Math.max(GAP_PX, Math.min(Math.max(wanted, above), room - height));
    pushDown(pinned);
  }
  for (let nth = pinned - 1; nth >= 0; nth--)
    cards[nth].top = Math.min(cards[nth].top, cards[nth + 1].top - cards[nth].height);
  for (const { element, top } of cards) element.style.top = `${top}px`;
}
