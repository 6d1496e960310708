// The Word files that a document can leave as: plain, with its suggestions and comments, or as a redline.

import type { Text } from "@codemirror/state";
import type { Pictures } from "../exhibits/pictures";
import type { Formatting } from "../format/formatting";
import { toFormatting, toSpans } from "../format/wire";
import type { Dossier } from "../peer/dossier";
import type { Suggestion, Thread } from "../peer/types";
import { type Tracked, trackedOf } from "../review/differences";
import { describeProposal, proposalOf } from "../review/proposal";
import { textOf, toPoints, toUnits } from "../text/units";
import { listOf, nameOf } from "../words";
import { withCitations } from "./citations";
import { toDocx } from "./docx";
import { claimFor, type Commented, commented, withComments } from "./docx-comments";
import type { Origin } from "./docx-origin";
import { forWord } from "./docx-pictures";
import { withTracking } from "./docx-tracking";
import { type Paragraph, picturesIn } from "./paragraphs";

interface Sheet {
  text: Text;
  formatting: Formatting;
  origin?: Origin;
}

export async function toWord(
  { text, formatting, origin }: Sheet,
  pictures: Pictures,
  suggestions: Suggestion[] = [],
  threads: Thread[] = [],
) {
  const locate = (points: number) => toUnits(text, points);
  const all = new Map(
    suggestions.map((it): [Tracked, Suggestion] => [
      { ...proposalOf(it, locate), by: claimFor(it) },
      it,
    ]),
  );
  const outdated = [...all.keys()].filter((it) => all.get(it)!.is_outdated);
  const tracked = withTracking(
    text,
    formatting,
    [...all.keys()].filter((it) => !all.get(it)!.is_outdated),
  );
  const untracked = [...outdated, ...tracked.left].map((it): Commented => {
    const words = describeProposal(all.get(it)!.was, it.insert);
    const why = all.get(it)!.is_outdated ? "have changed since" : "another change is on";
    const text = `Suggested, on words that ${why}: ${words}`;
    return { from: it.from, to: it.to, remarks: [{ text, by: it.by }] };
  });
  const remarked = threads.map((it) => commented(text, it));
  const sent = [
    ...tracked.taken.map((it) => ({ ...it, op: all.get(it)!.op })),
    ...remarked.map((it, nth) => ({ ...it, op: threads[nth].id })),
  ].map(({ op, from, to }) => ({ op, from: toPoints(text, from), to: toPoints(text, to) }));
  const moved = [...remarked, ...untracked].map((it) => {
    const to = tracked.place(it.to, -1);
    return { ...it, from: Math.min(to, tracked.place(it.from, 1)), to };
  });
  const { paragraphs, comments } = withComments(tracked.text, tracked.paragraphs, moved);
  const cited = withCitations(paragraphs, pictures.names);
  return toDocx(
    cited,
    await converted(paragraphs, pictures),
    comments,
    origin && { ...origin, sent },
  );
}

/** One version, with the changes to another tracked under the names of those who made them. */
export async function toRedline(
  dossier: Dossier,
  query: { document: string; from: string; to: string },
  pictures: Pictures,
) {
  const { document, from, to } = query;
  const [changes, ...versions] = await Promise.all([
    dossier.get("redline/{document}/{from}/{to}", query),
    ...[from, to].map((version) =>
      dossier.get("history/{document}/{version}", { document, version }),
    ),
  ]);
  const [old, now] = versions.map(({ text }) => textOf(text));
  const unnamed = { name: "Not recorded" };
  const hunks = changes.map((it) => {
    const [[from, to], [start, end]] = [
      it.old.map((at) => toUnits(old, at)),
      it.new.map((at) => toUnits(now, at)),
    ];
    const by = it.authors.length ? { name: listOf(it.authors.map(nameOf)) } : unnamed;
    return { from, to, start, end, by };
  });
  const both = versions.map(({ text, formats }, nth) => ({
    text,
    spans: toSpans([old, now][nth], formats),
  }));
  const tracked = trackedOf(both, hunks, () => unnamed);
  const { paragraphs } = withTracking(old, toFormatting(old, versions[0].formats), tracked);
  await pictures.loadNames(both.flatMap(({ spans }) => spans.map(({ value }) => value)));
  return toDocx(withCitations(paragraphs, pictures.names), await converted(paragraphs, pictures));
}

/** Those of the paragraphs' pictures that can be fetched. */
export async function converted(paragraphs: Paragraph[], pictures: Pictures) {
  const all = picturesIn(paragraphs);
  await Promise.allSettled(all.map((exhibit) => pictures.load(exhibit)));
  const loaded = [...pictures.loaded].filter(([exhibit]) => all.includes(exhibit));
  return new Map(
    await Promise.all(loaded.map(async ([id, it]) => [id, await forWord(it)] as const)),
  );
}
