// Whether a reader of the source could see the words that are pasted. There is no end to the ways of hiding
// them, so it is what hides nothing that is listed here, and any other style is in doubt.

import { declared } from "./dialects";

/** What changes only how words look and flow, and what is weighed elsewhere, as colours and sizes are. */
const HARMLESS = new RegExp(
  `^(-\\w+-)?(${[
    "--|mso-|font|color$|background|line-|word-|white-space|hyphen|tab-|orphans|widows|direction",
    "text-(align|autospace|justify|rendering|shadow|size|stroke-width|transform|underline|wrap)",
    "border|outline|padding|list-style|(page-)?break-|page$|layout-grid|table-layout|caption-side",
    "overflow|text-overflow|((min|max)-)?(width|height)$|box-sizing|float|clear|position|z-index",
    "flex|grid|align-|justify-|(row-|column-)?gap|cursor|caret|user-|pointer|tap-|touch|scroll|transition",
    "contain-intrinsic|color-scheme|appearance|isolation",
  ].join("|")})`,
);
/** What `html.ts` follows, unless its value is one of those after it. */
const FOLLOWED = /^(display|visibility|text-decoration|vertical-align|unicode-bidi)/;
const UNFOLLOWED = /var\(|[\\/]|collapse|override/;
/** What moves words, and can move them off the page. */
const OFFSET = /^(margin|inset|top$|right$|bottom$|left$|text-indent$)/;
const SIZES = /(?<![\w-])(max-)?(width|height)\s*:\s*(?!100%)[\d.][^;]*/g;
const NEUTRAL = /^(none|normal|auto|initial|inherit|unset|""|'')$/;

const PIXELS: Record<string, number> = {
  pt: 1.33,
  pc: 16,
  in: 96,
  cm: 38,
  mm: 3.8,
  em: 16,
  rem: 16,
};
const NEAR_PIXELS = { least: -150, most: 1000 };
const LEAST_FONT_PIXELS = 4;
const LEAST_SPACING_PIXELS = -3;
const LEAST_OPACITY = 0.3;
/** Of the difference in lightness between black and white. */
const LEAST_CONTRAST = 0.15;

/** The colours that Word writes by name. Any other name is in doubt. */
const NAMED = new Map(
  Object.entries({
    "#000": "black windowtext",
    "#fff": "white window",
    "#444": "red maroon green purple teal navy blue",
    "#888": "gray grey olive fuchsia lime",
    "#bbb": "silver aqua lightgrey lightgray",
    "#eee": "yellow",
  }).flatMap(([grey, names]) => names.split(" ").map((name) => [name, grey])),
);
/** So much of a `background` is read. Only one with a picture in it is longer. */
const COLOUR_CHARS = 200;
/** The words of a `background` that give it no colour. */
const COLOURLESS =
  /(?<![\w#-])(none|transparent|initial|inherit|unset|auto|scroll|(no-)?repeat|\w+-box|left|top|center|[\d.]+(%|px)?)(?![\w(])(?![^(]*\))|rgba\([^)]*,\s*0\)|\//g;

/** How an element's words are drawn. A lightness is from 0 to 1, or NaN if it is not known. */
export interface Look {
  ink: number;
  paper: number;
  /** Whether something other than their colours may hide them. */
  isObscured: boolean;
}

export const BLACK_ON_WHITE: Look = { ink: 0, paper: 1, isObscured: false };

/** The look of an element that has this style, inside one that has the look `outer`. */
export function lookOf(css: string, outer = BLACK_ON_WHITE): Look {
  const look = { ...outer };
  look.isObscured ||= isClipped(css);
  for (const [, property, written] of css.matchAll(/(?:^|;)\s*([^:;\s]+)\s*:([^;!]*)/g)) {
    const value = written.trim();
    if (property === "color" && !NEUTRAL.test(value)) look.ink = lightnessOf(value);
    if (/^background(-color|-image)?$/.test(property)) {
      const colour = value.slice(0, COLOUR_CHARS).replace(COLOURLESS, "").trim();
      if (colour) look.paper = lightnessOf(colour);
    }
    look.isObscured ||= mayHide(property, value);
  }
  return look;
}

export function isLegible({ ink, paper, isObscured }: Look): boolean {
  return !isObscured && Math.abs(ink - paper) >= LEAST_CONTRAST;
}

/** Whether an element is painted, and is laid over whatever else is in its place. */
export function mayCover(css: string): boolean {
  const isLaidOver = /position:(absolute|fixed)/.test(css);
  // No colour has this lightness, so it stays only if the element has no background.
  return isLaidOver && lookOf(css, { ...BLACK_ON_WHITE, paper: -1 }).paper !== -1;
}

/** Whether one declaration may hide, reverse or strike words in a way that is not followed. */
export function mayHide(property: string, value: string): boolean {
  if (NEUTRAL.test(value)) return false;
  if (FOLLOWED.test(property)) return !property.endsWith("color") && UNFOLLOWED.test(value);
  if (property === "opacity") return !(fraction(value) >= LEAST_OPACITY);
  if (/^flex-(direction|flow)$/.test(property)) return value.includes("reverse");
  if (property === "box-shadow") return value.includes("inset");
  if (property === "letter-spacing") return pixelsIn(value)[0] < LEAST_SPACING_PIXELS;
  if (/^font(-size)?$/.test(property)) return pixelsIn(value)[0] < LEAST_FONT_PIXELS;
  if (OFFSET.test(property))
    return pixelsIn(value).some((it) => it < NEAR_PIXELS.least || it > NEAR_PIXELS.most);
  return !HARMLESS.test(property);
}

/** A box cuts off its words only if it has a size of its own. One that scrolls must be too small for them. */
function isClipped(css: string): boolean {
  const [overflow = "", sizes] = [declared("overflow(?:-[xy])?", css), css.match(SIZES) ?? []];
  if (/hidden|clip/.test(overflow)) return sizes.length > 0 || css.includes("ellipsis");
  return (
    /auto|scroll/.test(overflow) && sizes.flatMap(pixelsIn).some((it) => it < LEAST_FONT_PIXELS)
  );
}

/** The lengths in a value. A share is taken to be of one line's height. */
export function pixelsIn(value: string): number[] {
  return Array.from(
    value.matchAll(/(?<![\w.-])(-?[\d.]+)([a-z]+|%|(?<=\b0)\b)/g),
    ([, amount, unit]) => Number(amount) * (unit === "%" ? 0.16 : (PIXELS[unit] ?? 1)),
  );
}

function fraction(written: string, whole = 1): number {
  return parseFloat(written) / (written.endsWith("%") ? 100 : whole);
}

function lightnessOf(colour: string): number {
  const hex = /^#((?:[\da-f]{3}){1,2})$/.exec(NAMED.get(colour) ?? colour)?.[1];
  const digits = hex?.match(hex.length > 3 ? /../g : /./g)?.map((it) => `0x${it.padEnd(2, it)}`);
  const [, space = "", inner = ""] = /^(\w+?)a?\(([^()]*)\)$/.exec(colour) ?? [];
  const parts = digits?.map((it) => String(Number(it))) ?? inner.trim().split(/[\s,/]+/);
  if (fraction(parts[3] ?? "1") < LEAST_OPACITY) return NaN;
  if (space.startsWith("okl")) return fraction(parts[0]);
  if (space === "hsl") return fraction(parts[2] ?? "", 100);
  if (!hex && space !== "rgb") return NaN;
  const [red, green, blue] = parts.map((it) => fraction(it, 255));
  return 0.3 * red + 0.59 * green + 0.11 * blue;
}
