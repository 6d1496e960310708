// Plain text is a document's characters and nothing else, which is not always all that the document says.

import { type Loss, PLACE_CHARS } from "../import/losses";
import type { Paragraph } from "./paragraphs";

/** The formatting without which the characters would say something else, with its places. */
export function lossesOfPlainText(paragraphs: Paragraph[]): Loss[] {
  const losses: Loss[] = [];
  let latest = "";
  const omit = (what: string) => losses.push({ what, after: latest.trim().toWellFormed() });
  for (const { style, runs } of paragraphs) {
    if (style.kind === "number") omit("the number of an item");
    if (style.kind === "picture") omit("a picture");
    for (const { text, emphases, note } of runs) {
      if (note) omit("the number of a footnote");
      if (emphases.includes("strike")) omit("the striking out of words, which now read as live");
      latest = (latest + text).slice(-PLACE_CHARS);
    }
    latest += " ";
  }
  return losses;
}
