// Which characters Search and Find take for the same. The peer folds by the same steps and the same table.

import letters from "./letters.json" with { type: "json" };

const OPTIONAL = Object.values(letters.optional).flatMap((all) =>
  all.map(([first, last]) => `${first}-${last}`),
);
/** The marks that a word may be spelt without, and the characters that take no room. */
const IGNORED = new RegExp(`[${OPTIONAL.join("")}\\p{Default_Ignorable_Code_Point}]`, "gu");
const PLAIN = new Map(
  Object.entries(letters.plain).flatMap(([plain, others]) =>
    Array.from(others, (it) => [it, plain]),
  ),
);

/** The plain letters that someone would type for a text. Those that share a capital, as ı and i do, become one. */
export function foldLetters(text: string): string {
  return text
    .normalize("NFKD")
    .replace(IGNORED, "")
    .toUpperCase()
    .toLowerCase()
    .replace(/[^\x00-\x7f]/g, (letter) => PLAIN.get(letter) ?? letter);
}
