// What an element of a page and its style make of the words inside it: emphases, a link, raising or lowering.

import { type Emphasis, ON } from "../format/formatting";
import { exhibitAt, safeAddress } from "../format/styles";
import { isDirection } from "../text/direction";
import type { Values } from "./builder";
import { type Attributes, declared } from "./dialects";
import type { Script } from "./scripts";

/** Word moves text up or down by its offset from the top. Less than this does not read as raised. */
const SHIFT_POINTS = 2;
const EMPHASIS_TAGS: Record<Emphasis, string[]> = {
  bold: ["b", "strong", "th"],
  italic: ["i", "em", "cite"],
  underline: ["u", "ins"],
  strike: ["s", "strike", "del"],
  code: ["code", "pre", "kbd", "tt"],
};

export function scriptOf(tag: string, css: string): Script | undefined {
  const named = /vertical-align:\s*(sup|sub)/.exec(css)?.[1] ?? tag;
  if (named === "sup" || named === "sub") return named;
  const isMoved = tag === "span" && /position:\s*relative/.test(css);
  const down = isMoved ? Number(/(-?[\d.]+)pt/.exec(declared("top", css) ?? "")?.[1]) : 0;
  return down <= -SHIFT_POINTS ? "sup" : down >= SHIFT_POINTS ? "sub" : undefined;
}

export function valuesOf(tag: string, attributes: Attributes, css: string, outer: Values): Values {
  const values = { ...outer };
  for (const [emphasis, tags] of Object.entries(EMPHASIS_TAGS))
    if (tags.includes(tag)) values[emphasis as Emphasis] = ON;
  const [weight, slant, lines] = ["font-weight", "font-style", "text-decoration(?:-line)?"].map(
    (it) => declared(it, css),
  );
  if (weight) values.bold = /bold|[6-9]00/.test(weight) ? ON : "";
  if (slant) values.italic = /italic|oblique/.test(slant) ? ON : "";
  if (attributes.dir) values.direction = [attributes["data-direction"]].find(isDirection);
  if (tag === "a") {
    const address = attributes.href ?? "";
    values.link = exhibitAt(address) ? address : safeAddress(address);
  }
  if (lines?.includes("underline") && !values.link) values.underline = ON;
  // A style can take back the line of its own element, but a deletion stays one however it is drawn.
  if (lines && tag !== "del" && !outer.strike) delete values.strike;
  if (lines?.includes("line-through")) values.strike = ON;
  return values;
}
