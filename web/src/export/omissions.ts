// What each kind of export cannot carry, with its places.

import { rankOf } from "../format/numbering";
import { BROKEN } from "../format/references";
import { exhibitAt } from "../format/styles";
import { type Loss, PLACE_CHARS } from "../import/losses";
import type { Names } from "./citations";
import { directionOf, isStrayNote, type Paragraph, type Run } from "./paragraphs";

const WORDS_HIGHEST_NUMBER = 32_767;

export type Medium = "word" | "markdown" | "plain" | "paper";

export function omissionsOf(paragraphs: Paragraph[], medium: Medium, cited?: Names): Loss[] {
  const losses: Loss[] = [];
  let latest = "";
  const omit = (what: string | undefined) =>
    what && losses.push({ what, after: latest.trim().toWellFormed() });
  for (const paragraph of paragraphs) {
    omit(lostOfParagraph(paragraph, medium));
    if (/plain|markdown/.test(medium) && directionOf(paragraph.runs))
      omit("the direction of a paragraph");
    for (const [index, run] of paragraph.runs.entries()) {
      if (run.link !== paragraph.runs[index - 1]?.link) omit(lostOfLink(run, medium, cited));
      if (run.reference?.reading === BROKEN)
        omit("the number in a reference, whose clause has gone");
      else if (run.reference && medium === "plain") omit("the number in a reference to a clause");
      if (run.note && medium === "plain") omit("the number of a footnote");
      else if (run.note && paragraph.style.kind === "note" && medium !== "paper")
        omit("the tie between a footnote and another that it refers to");
      if (medium === "plain" && run.emphases.includes("strike"))
        omit("the striking out of words, which now read as live");
      latest = (latest + run.text).slice(-PLACE_CHARS);
    }
    latest += " ";
  }
  const isSetOff = ({ style, runs }: Paragraph) =>
    /heading|quote|bullet|row/.test(style.kind) || runs.some(({ emphases }) => emphases.length);
  if (medium === "plain" && paragraphs.some(isSetOff))
    losses.push({ what: "all other formatting, such as emphasis, headings and bullets" });
  return losses;
}

function lostOfParagraph(paragraph: Paragraph, medium: Medium): string | undefined {
  const { style, runs } = paragraph;
  if (isStrayNote(paragraph) && runs.length) {
    const words = runs.map(({ text }) => text).join("");
    const note = `“${words.slice(0, PLACE_CHARS).toWellFormed()}”`;
    return medium === "plain"
      ? `the sign that ${note} is only a footnote, to which nothing refers`
      : `the footnote ${note}, to which nothing refers`;
  }
  if (style.kind === "picture" && /plain|markdown/.test(medium)) return "a picture";
  if (style.kind === "break" && /plain|markdown/.test(medium)) return "the end of a page";
  if (style.kind !== "number") return;
  if (medium === "plain") return "the number of an item";
  if (medium === "word" && paragraph.number! > WORDS_HIGHEST_NUMBER)
    return "the number of an item, which is higher than Word can count";
  if (medium === "markdown" && style.isDotted)
    return "the outer numbers of a clause, as the 4 of 4.2";
  if (medium === "markdown" && rankOf(paragraph.clause!) % 3)
    return "the (a) and (i) of inner lists";
}

function lostOfLink({ link }: Run, medium: Medium, cited?: Names): string | undefined {
  if (cited?.has(exhibitAt(link ?? "") ?? "")) return;
  if (link && exhibitAt(link) && medium !== "markdown") return "a link to an exhibit";
  return link && medium === "plain" ? "the address of a link" : undefined;
}
