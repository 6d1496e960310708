// The ways in which Word writes the count of a list.

import { isSpelt, letters, roman } from "../format/numbering";

const ENDINGS: Record<string, string> = { one: "st", two: "nd", few: "rd", other: "th" };
const ORDINALS = new Intl.PluralRules("en", { type: "ordinal" });

/** A number in one of Word's formats, unless that format is not known here. */
export function numeral(number: number, format: string): string | undefined {
  if (format === "none" || format === "bullet") return "";
  if (format === "decimal") return String(number);
  if (format === "ordinal") return number + ENDINGS[ORDINALS.select(number)];
  // A format of the author's own is given by example, as "001, 002, 003, ...".
  const padded = format === "decimalZero" ? "01" : /^(0{1,8}1), /.exec(format)?.[1];
  if (padded) return String(number).padStart(padded.length, "0");
  const [, size, alphabet] = /^(lower|upper)(Letter|Roman)$/.exec(format) ?? [];
  if (!size || !isSpelt(number)) return;
  const spelt = alphabet === "Letter" ? letters(number) : roman(number);
  return size === "upper" ? spelt.toUpperCase() : spelt;
}
