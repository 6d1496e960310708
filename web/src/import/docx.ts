// Formatted text from a Word document, with a list of what was left out.

import type { RichText } from "../format/formatting";
import { wordsFor } from "./annotations";
import type { Point } from "./builder";
import { BodyReader } from "./docx-body";
import { Part } from "./docx-package";
import type { Annotation } from "./docx-review";
import type { Embedded } from "./framing";
import { describeLosses, type Loss } from "./losses";

const APPEARANCE = "fonts, colours and alignment";
/** What is left out of the file as a whole, and the elements that show it to be there. */
const THROUGHOUT: [what: string, signs: string[]][] = [
  ["headers and footers", ["headerReference", "footerReference"]],
  ["the numbers of lines", ["lnNumType"]],
  [APPEARANCE, ["rFonts", "color", "highlight", "jc"]],
];

interface Read extends RichText {
  /** The text shows each of these as if its index were the id of an exhibit. */
  pictures: Embedded[];
  /** Its tracked changes and comments. */
  annotations: Annotation[];
  cautions: string[];
}

/** The wording is as it was before the tracked changes, unless they are to be accepted. */
export async function fromDocx(bytes: Uint8Array, acceptsChanges = false): Promise<Read> {
  const main = Part.main(bytes);
  const reader = new BodyReader(main, acceptsChanges);
  reader.readAll();
  const { text, spans, losses } = reader.builder.finish();
  const all = [
    ...losses,
    ...lossesThroughout(main),
    ...(reader.isMarked ? [{ what: APPEARANCE }] : []),
  ];
  const starts = [0, ...Array.from(text.matchAll(/\n/g), ({ index }) => index + 1)];
  const at = ([paragraph, offset]: Point) => (starts[paragraph] ?? text.length) + offset;
  const annotations = reader.review.finish(main).map((it) => {
    const [from, to] = wordsFor(text, at(it.from), at(it.to));
    return { ...it, from, to };
  });
  const cautions = [...describeMarkup(annotations, acceptsChanges), ...describeLosses(all)];
  return { text, spans, pictures: reader.pictures, annotations, cautions };
}

function describeMarkup(annotations: Annotation[], acceptsChanges: boolean): string[] {
  const changes = acceptsChanges
    ? "Its tracked changes were accepted, and each has a comment that says whose it was."
    : "Its tracked changes are not in the text, which is as it was before them. Each is a comment.";
  return [
    ...(annotations.some((it) => it.proposal) ? [changes] : []),
    ...(annotations.some((it) => !it.proposal) ? ["Its comments are under Comments."] : []),
  ];
}

function lossesThroughout(main: Part): Loss[] {
  const parts = [main, main.related("footnotes"), main.related("endnotes")];
  const has = (signs: string[]) =>
    parts.some(({ root }) => root.find(...signs.map((it) => `w:${it}`)).length > 0);
  const lost = THROUGHOUT.filter(([, signs]) => has(signs)).map(([what]) => what);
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
