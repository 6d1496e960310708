// The changes and comments of a Word file, placed on a document: a new one, or the one that the file left.

import { ChangeSet, type Text } from "@codemirror/state";
import type { Pictures } from "../exhibits/pictures";
import { citationsIn, type Names, withCitations } from "../export/citations";
import { toDocx } from "../export/docx";
import type { WordPicture } from "../export/docx-pictures";
import { paragraphsOf, picturesIn } from "../export/paragraphs";
import { converted } from "../export/word";
import type { RichText } from "../format/formatting";
import { referenceAt } from "../format/references";
import { parseStyle } from "../format/styles";
import { toFormats } from "../format/wire";
import type { Claim, Markup } from "../peer/types";
import {
  backThrough,
  composed,
  formattingIn,
  type Hunk,
  type Tracked,
  trackedOf,
} from "../review/differences";
import { describeProposal } from "../review/proposal";
import { textOf, toPoints } from "../text/units";
import { hunksBetween } from "./compared";
import { fromDocx, type WordFile, wordsFor } from "./docx";
import type { Annotation } from "./docx-review";
import { PLACE_CHARS } from "./losses";
import { wordlessChanges } from "./wordless";

/** A remark of so many characters is within the format's limit, whatever their script. */
const LONGEST_REMARK = /[^]{1,16000}/gu;
/** And so is a suggestion that deletes so many, and inserts as many. */
const LONGEST_CHANGE = 16_000;
const UNTRACKED = ", with tracking off";
const STAND_IN: WordPicture = { bytes: new Uint8Array(1), type: "png", width: 1, height: 1 };

/** Changes and comments, on the positions of some text. */
export interface Placed {
  tracked: Tracked[];
  annotations: Annotation[];
  /** The changes that cannot be suggestions, as comments. */
  unsuggested: Annotation[];
}

/** In whose name the changes come that a file does not track. */
export function untrackedBy({ savedBy }: WordFile): Claim {
  return { name: (savedBy ?? "Someone") + UNTRACKED };
}

/**
 * Places a file's markup on the text that it was exported from, where whatever else differs was changed in the file
 * with tracking off. If the text is not known to be that, it is the text that has changed, and is left as it is.
 * `held` has the text's pictures as an export would.
 */
export async function placeOn(
  base: RichText,
  file: WordFile,
  isItsSource: boolean,
  exhibits: Names = new Map(),
  held = new Map<string, WordPicture>(),
): Promise<Placed> {
  const { copy, toDocument } = await throughWord(base, exhibits, held);
  const edits = hunksBetween(copy.text, file.text);
  const toBase = (from: number, to: number) => {
    const there = backThrough(edits, from, to);
    const back = toDocument(there.from, there.to);
    return { ...back, isExact: there.isExact && back.isExact };
  };
  const silent = untrackedBy(file);
  const annotations = file.annotations.map((it) => ({ ...it, ...toBase(it.from, it.to) }));
  const [source, back] = isItsSource ? [copy, toDocument] : [file, toBase];
  let [changes, hunks] = [file.tracked, file.hunks];
  if (isItsSource) {
    hunks = composed(
      edits.map((it) => ({ ...it, by: silent })),
      file.hunks,
    );
    const restyler = (at: number) => file.restyler(at) ?? silent;
    changes = trackedOf([copy, file.accepted], hunks as (Hunk & { by: Claim })[], restyler);
  }
  const [carried, tracked, unsuggested] = [[] as Tracked[], [] as Tracked[], [] as Annotation[]];
  for (const it of changes) {
    const [there, was] = [back(it.from, it.to), source.text.slice(it.from, it.to)];
    const placed = moved(it, source, base, there);
    const onlyFormats = isItsSource && was === it.insert;
    if ((there.isExact || onlyFormats) && !isIdle(base, placed)) {
      carried.push(it);
      tracked.push(placed);
    } else if (!there.isExact || (was + it.insert).trim()) {
      const text = `Suggested, on words that read otherwise here: ${describeProposal(was, it.insert)}`;
      const around = source.text.slice(Math.max(0, it.from - PLACE_CHARS), it.from).trim();
      const where = isItsSource ? `, after “${around}”` : "";
      unsuggested.push({ ...there, resolved: false, remarks: [{ text: text + where, by: it.by }] });
    }
  }
  for (const it of wordlessChanges([source, file.accepted], hunks, carried))
    unsuggested.push({ ...it, ...back(it.from, it.to) });
  const labels = labelsOfNotes(file, base, toBase);
  for (const span of tracked.flatMap(({ spans }) => spans))
    span.value = labels.get(span.value) ?? span.value;
  tracked.push(...newAnchors(file, base, tracked, toBase));
  return { tracked, annotations, unsuggested };
}

/** Those of a text's pictures that can be had, as an export gives them. */
export function picturesOf(base: RichText, pictures: Pictures): Promise<Map<string, WordPicture>> {
  return converted(paragraphsOf(textOf(base.text), formattingIn(base)), pictures);
}

/** An export and an import do not give back quite what they took, so a file is compared with such a copy. */
async function throughWord(base: RichText, exhibits: Names, held: Map<string, WordPicture>) {
  const text = textOf(base.text);
  const paragraphs = paragraphsOf(text, formattingIn(base));
  const pictures = new Map(picturesIn(paragraphs).map((it) => [it, held.get(it) ?? STAND_IN]));
  const copy = await fromDocx(toDocx(withCitations(paragraphs, exhibits), pictures));
  const citations = citationsIn(text, paragraphs, exhibits);
  const cited = ChangeSet.of(citations, text.length).apply(text).toString();
  const lossy = hunksBetween(cited, copy.text);
  const cuts = (hunks: Hunk[], ...ends: number[]) =>
    hunks.some(({ start, end }) => ends.some((at) => start < at && at < end));
  /** It is not exact if it begins or ends in words that only the copy has. */
  const toDocument = (from: number, to: number) => {
    const there = backThrough(lossy, from, to);
    const isExact = !cuts(lossy, from, to) && !cuts(citations, there.from, there.to);
    return { ...backThrough(citations, there.from, there.to), isExact };
  };
  return { copy, toDocument };
}

function isIdle(base: RichText, { from, to, insert, spans }: Tracked): boolean {
  return base.text.slice(from, to) === insert && !(insert && spans.length);
}

/** A change to one text, as one to the same place in another. */
function moved(
  it: Tracked,
  one: RichText,
  other: RichText,
  to: { from: number; to: number },
): Tracked {
  const onlyFormats = one.text.slice(it.from, it.to) === it.insert;
  const insert = onlyFormats ? other.text.slice(to.from, to.to) : it.insert;
  return { ...it, from: to.from, to: to.to, insert };
}

/** A reference that a change adds may lead to a clause which had no anchor. That is suggested too, on its first word. */
function newAnchors(
  file: RichText,
  base: RichText,
  tracked: Tracked[],
  toBase: (from: number, to: number) => { from: number; to: number },
): Tracked[] {
  const known = new Set(base.spans.map(({ value }) => value));
  return file.spans.flatMap(({ attribute, from: slot, value }) => {
    if (attribute !== "anchor" || known.has(value)) return [];
    const user = tracked.find(({ spans }) =>
      spans.some((it) => referenceAt(it.value)?.anchor === value),
    );
    const { from, to } = toBase(
      slot - 1,
      slot - 1 + file.text.slice(slot - 1).search(/(?<=\S)\s|$/),
    );
    const spans = [{ attribute, from: 1, to: to - from + 1, value }];
    known.add(value);
    return user && from < to
      ? { from, to, insert: base.text.slice(from, to), spans, by: user.by }
      : [];
  });
}

/** Each reading gives a footnote a new label. This has the document's for each of the file's, bare and as a style. */
function labelsOfNotes(
  file: RichText,
  base: RichText,
  toBase: (from: number, to: number) => { from: number },
): Map<string, string> {
  const [labels, formatting] = [new Map<string, string>(), formattingIn(base)];
  for (const { attribute, from, value } of file.spans) {
    const own = attribute === "note" && formatting.at("note", toBase(from - 1, from).from + 1);
    if (own) labels.set(value, own).set(`note ${value}`, `note ${own}`);
  }
  return labels;
}

/** As the peer takes it. */
export function toMarkup(text: string, { tracked, annotations, unsuggested }: Placed) {
  const lines = textOf(text);
  const threads = [...annotations, ...unsuggested].map(({ remarks, resolved, ...it }) => {
    const [from, to] = wordsFor(text, it.from, it.to).map((units) => toPoints(lines, units));
    const said = remarks.flatMap(({ text, by }) =>
      (text.toWellFormed().match(LONGEST_REMARK) ?? [""]).map((text) => ({ text, by })),
    );
    return { from, to, resolved, remarks: said };
  });
  const changes = tracked.flatMap((it) => inParts(text, it)).map((it) => toChange(lines, it));
  return { changes, threads } satisfies Partial<Markup>;
}

function toChange(lines: Text, { from, to, insert, spans, by }: Tracked) {
  // A picture is an exhibit, which would be in the dossier whether or not anyone accepted it.
  const kept = spans.map((it) =>
    it.attribute === "paragraph" && parseStyle(it.value).kind === "picture"
      ? { ...it, value: "" }
      : it,
  );
  const [at, formats] = [
    toPoints(lines, from),
    kept.length ? toFormats(textOf(insert), kept) : undefined,
  ];
  const untracked = by.name.includes(UNTRACKED);
  return { at, delete: toPoints(lines, to) - at, insert, formats, by, untracked };
}

/** A change that is too long for one suggestion, as several. */
function inParts(text: string, it: Tracked): Tracked[] {
  const { from, to, insert, spans } = it;
  if (Math.max(to - from, insert.length) <= LONGEST_CHANGE) return [it];
  const cuts = (text: string) => Array.from(text.matchAll(/[^]{1,8000}(?=\n|$)|[^]{1,8000}/gu));
  const onlyFormats = text.slice(from, to) === insert;
  const deletions = cuts(onlyFormats ? "" : text.slice(from, to)).map(({ 0: part, index }) => ({
    ...it,
    from: from + index,
    to: from + index + part.length,
    insert: "",
    spans: [],
  }));
  const insertions = cuts(insert).map(({ 0: part, index }) => {
    const clipped = spans.map((span) => ({
      ...span,
      from: Math.max(span.from - index, Number(index > 0)),
      to: Math.min(span.to - index, part.length + 1),
    }));
    const [start, end] = onlyFormats ? [from + index, from + index + part.length] : [to, to];
    return {
      ...it,
      from: start,
      to: end,
      insert: part,
      spans: clipped.filter((it) => it.from < it.to),
    };
  });
  return [...deletions, ...insertions];
}
