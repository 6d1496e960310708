// Formatted text from a Word document, with a list of what was left out.

import type { RichText } from "../format/formatting";
import { ACCEPTED, BodyReader } from "./docx-body";
import { Part } from "./docx-package";
import type { Embedded } from "./framing";
import { describeLosses, type Loss } from "./losses";

const APPEARANCE = "fonts, colours and alignment";
/** What is left out of the file as a whole, and the elements that show it to be there. */
const THROUGHOUT: [what: string, signs: string[]][] = [
  [
    ACCEPTED,
    "ins del moveTo moveFrom cellIns cellDel rPrChange pPrChange numberingChange".split(" "),
  ],
  ["headers and footers", ["headerReference", "footerReference"]],
  ["the numbers of lines", ["lnNumType"]],
  [APPEARANCE, ["rFonts", "color", "highlight", "jc"]],
];

interface Read extends RichText {
  /** The text shows each of these as if its index were the id of an exhibit. */
  pictures: Embedded[];
  cautions: string[];
}

export async function fromDocx(bytes: Uint8Array): Promise<Read> {
  const main = Part.main(bytes);
  const reader = new BodyReader(main);
  reader.readAll();
  const { text, spans, losses } = reader.builder.finish();
  const all = [
    ...losses,
    ...lossesThroughout(main),
    ...(reader.isMarked ? [{ what: APPEARANCE }] : []),
  ];
  // A notice lists only so many kinds, and words that nobody has agreed to matter most.
  const cautions = describeLosses([...all.filter(({ what }) => what === ACCEPTED), ...all]);
  return { text, spans, pictures: reader.pictures, cautions };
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
