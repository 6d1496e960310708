// Formatted text from a Word document, with its tracked changes and comments, and a list of what was left out.

import { type Origin, originIn } from "../export/docx-origin";
import type { Claim } from "../peer/types";
import { type Hunk, type Tracked, trackedOf } from "../review/differences";
import type { Point } from "./builder";
import { BodyReader, ownHeader } from "./docx-body";
import { Part } from "./docx-package";
import { anchorsIn, References, referencesIn, staleReferences } from "./docx-references";
import { type Annotation, changesBetween } from "./docx-review";
import { NOTHING } from "./docx-xml";
import { describeLosses, type Loss } from "./losses";
import { type Contents, wordlessChanges } from "./wordless";

const APPEARANCE = "fonts, colours and alignment";
/** What is left out of the file as a whole, and the elements that show it to be there. */
const THROUGHOUT: [what: string, signs: string[]][] = [
  ["the numbers of lines", ["lnNumType"]],
  [APPEARANCE, ["rFonts", "color", "highlight", "jc"]],
];
/** A header or a footer that says no more than this is no loss, since every export has the numbers of its pages. */
const PAGE_NUMBER = /^(page)?[-–\s\d]*((of|\/)[\s\d]*)?$/i;
/** With more headers and footers than this, they are not read to see whether they say anything. */
const MOST_MARGINS = 12;
const WORD_REACH = 200;

/** The wording is as it was before the tracked changes. */
export interface WordFile extends Contents {
  tracked: Tracked[];
  /** The tracked changes that cannot be suggestions, as comments. */
  unsuggested: Annotation[];
  /** Its comments. */
  annotations: Annotation[];
  /** The text with every change accepted, and where that differs in words. */
  accepted: Contents;
  hunks: Hunk[];
  /** Who changed the formatting at a position of that. */
  restyler(at: number): Claim | undefined;
  /** Where it was exported from, if it says. */
  origin?: Origin;
  /** Who it says saved it last. */
  savedBy?: string;
  cautions: string[];
}

export async function fromDocx(bytes: Uint8Array): Promise<WordFile> {
  const labels = new Map<string, string>();
  const readBoth = (anchors?: Map<string, string>) => {
    const old = read(bytes, false, labels, anchors);
    return [old, old.reader.review.hasChanges ? read(bytes, true, labels, anchors) : old];
  };
  const first = readBoth();
  const anchors = anchorsIn(first);
  const [old, now] = anchors.size ? readBoth(anchors) : first;
  const { main, reader, text } = old;
  const references = referencesIn([old, now]);
  const [before, accepted] = [old, now].map(({ text, spans, reader: { pictures } }, nth) => ({
    text,
    spans,
    pictures,
    references: references[nth],
  }));
  const all = [
    ...old.losses,
    // What the changes would bring and cannot is lost too.
    ...now.losses.filter(({ what }) => !old.losses.some((it) => it.what === what)),
    ...staleReferences(before.references),
    ...lossesThroughout(main),
    ...(reader.isMarked ? [{ what: APPEARANCE }] : []),
  ];
  const hunks = now === old ? [] : changesBetween(old.reading, now.reading);
  const restyled = now.reading.pieces.filter(({ restyler }) => restyler);
  const restyler = (at: number) => restyled.find((it) => it.from <= at && at < it.to)?.restyler;
  const tracked = now === old ? [] : trackedOf([old, now], hunks, restyler);
  const isPicture = ({ value }: { value: string }) => value.startsWith("picture ");
  if (tracked.some(({ spans }) => spans.some(isPicture)))
    all.push({ what: "a picture that a tracked change adds" });
  const annotations = reader.review.comments(main).map((it) => {
    const [from, to] = wordsFor(text, old.at(it.from), old.at(it.to));
    return { ...it, from, to };
  });
  const unsuggested = now === old ? [] : wordlessChanges([before, accepted], hunks, tracked);
  const markup = { tracked, unsuggested, annotations, accepted, hunks, restyler };
  return { ...before, cautions: describeLosses(all), ...markup, ...provenanceOf(main) };
}

function read(
  bytes: Uint8Array,
  acceptsChanges: boolean,
  labels: Map<string, string>,
  anchors?: Map<string, string>,
) {
  const references = new References(anchors);
  const main = Part.main(bytes);
  const reader = new BodyReader(main, acceptsChanges, labels, references);
  reader.readAll();
  const { text, spans, losses } = reader.builder.finish();
  for (const span of references.spansIn(text)) spans.push(span);
  const starts = [0, ...Array.from(text.matchAll(/\n/g), ({ index }) => index + 1)];
  const at = ([paragraph, offset]: Point) => (starts[paragraph] ?? text.length) + offset;
  return {
    main,
    reader,
    references,
    text,
    spans,
    losses,
    at,
    reading: reader.review.reading(text, at),
  };
}

function provenanceOf(main: Part): Pick<WordFile, "origin" | "savedBy"> {
  const [custom, core] = ["custom", "core"].map(
    (name) => main.related(`${name}-properties`, `../docProps/${name}.xml`).root.children,
  );
  const values = custom.map(
    (it) => [it.attributes.name ?? "", it.children[0]?.text ?? ""] as const,
  );
  const savedBy = core.find(({ name }) => name.endsWith("lastModifiedBy"))?.text.trim();
  return { origin: originIn(new Map(values)), savedBy: savedBy?.toWellFormed() || undefined };
}

/** A comment needs words, so one between two takes the word before it, or else the next. */
export function wordsFor(text: string, from: number, to: number): [from: number, to: number] {
  const inner = text.slice(from, to);
  if (inner.trim()) return [to - inner.trimStart().length, from + inner.trimEnd().length];
  const end = text.slice(0, from).trimEnd().length;
  const before = /\S*$/u.exec(text.slice(Math.max(0, end - WORD_REACH), end))![0];
  if (before) return [end - before.length, end];
  const first = /\S{1,200}/u.exec(text);
  return first ? [first.index, first.index + first[0].length] : [0, text.length];
}

function hasOtherMargins(main: Part): boolean {
  const own = ownHeader(main);
  const ids = main.root
    .find("w:headerReference", "w:footerReference")
    .map((it) => it.attributes["r:id"]);
  return [...new Set(ids.map((it) => main.target(it)))].some((target, nth) => {
    if (nth >= MOST_MARGINS || !target) return true;
    const part = main.at(target);
    const words = part.root
      .find("w:t")
      .map(({ text }) => text)
      .join("");
    const isIdle =
      part.root !== NOTHING &&
      !part.root.find("w:drawing", "w:pict", "w:object").length &&
      PAGE_NUMBER.test(words) &&
      (!words.trim() || isNumbered(part));
    return part.path !== own?.path && !isIdle;
  });
}

function isNumbered({ root }: Part): boolean {
  const fields = root.find("w:instrText", "w:fldSimple");
  return fields.some((it) => /^\s*PAGE\b/.test(it.attributes["w:instr"] ?? it.text));
}

function lossesThroughout(main: Part): Loss[] {
  const parts = [main, main.related("footnotes"), main.related("endnotes")];
  const has = (signs: string[]) =>
    parts.some(({ root }) => root.find(...signs.map((it) => `w:${it}`)).length > 0);
  const lost = THROUGHOUT.filter(([, signs]) => has(signs)).map(([what]) => what);
  if (hasOtherMargins(main)) lost.unshift("headers and footers");
  const rules = [main.root, main.related("settings").root].flatMap((it) => it.find("w:footnotePr"));
  const isUsual = rules.every(
    (it) =>
      (it.value("w:numStart") ?? "1") === "1" &&
      (it.value("w:numFmt") ?? "decimal") === "decimal" &&
      (it.value("w:numRestart") ?? "continuous") === "continuous",
  );
  if (!isUsual && has(["footnoteReference"]))
    lost.push("the footnotes' own numbers, which run from 1 here");
  return lost.map((what) => ({ what }));
}
