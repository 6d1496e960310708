// The style sheet that comes with a paste. Word and Excel strike, hide and raise words by their class.

import type { Attributes } from "./dialects";
import { isLegible, lookOf, mayHide } from "./html-legibility";

/** Only what can change the meaning of the text is heeded. */
const TELLING =
  /^(display|visibility|mso-hide|text-decoration|vertical-align|list-style|font(-family|-size|-weight|-style|$)|margin|padding|float|position|color$|background(-color|-image)?$|overflow(-[xy])?$|(max-)?(width|height)$)/;
/** A tag, a class or an id, or a tag with one of those. No other selector is ever looked up. */
const SIMPLE = /^[\w-]*([.#][\w-]+)?$/;
/** What must not be passed over in silence if it has any other selector, or a condition, or comes too late. */
const GRAVE = new RegExp(
  [
    /line-through|display\s*:\s*none|visibility\s*:\s*(hidden|collapse)|vertical-align\s*:\s*su/,
    /counters?\(|content\s*:\s*(attr|["']\s*[^\s"'])|(lower|upper)-(alpha|latin|roman|greek)/,
    /font(-family)?\s*:[^;,]*\b(symbol|wingdings)\b/,
  ]
    .map((it) => it.source)
    .join("|"),
);
/** One property stands for all others that may hide words, so that no rule grows without end. */
const UNKNOWN = "unknown";
const ID_WEIGHT = 100;
const CLASS_WEIGHT = 10;

interface Declaration {
  property: string;
  value: string;
  /** Of those for one property, the one whose rank is highest prevails, and then the latest. */
  rank: number;
  order: number;
}

export class Sheet {
  /** Whether a rule that strikes, hides, raises or numbers some words could not be followed. */
  hasUnreadRule = false;
  /** By selector, the declaration that prevails for each property. */
  private readonly rules = new Map<string, Declaration[]>();
  /** The numerals of each level of Word's lists, such as `l0:level3`, which is in digits unless it says. */
  readonly wordNumerals = new Map<string, string>();
  private count = 0;

  /** A sheet is late if it comes after words that it may apply to. `media` is the condition on all of it. */
  add(source: string, isLate: boolean, media: string) {
    if (!/^\s*(all|screen)?\s*$/i.test(media)) source = `@media ${media}{${source}}`;
    const css = source.toLowerCase().replace(/\/\*.*?(\*\/|$)|<!--|-->/gs, "");
    for (const [, level, rule] of css.matchAll(/@list (l\d+:level\d)\s*\{([^{}]*)/g))
      this.wordNumerals.set(level, /mso-level-number-format:\s*([\w-]+)/.exec(rule)?.[1] ?? "");
    let [depth, selectors] = [0, ""];
    for (const [, text, brace] of css.matchAll(/([^{}]*)([{}]|$)/g)) {
      // A statement such as `@import` may come before the selectors.
      if (brace === "{" && depth++ === 0) selectors = text.slice(text.lastIndexOf(";") + 1);
      // A rule inside another is not followed, and one for print says nothing of what was copied.
      if (depth > 1 && !/@media\s+print\s*$/.test(selectors)) this.hasUnreadRule ||= isGrave(text);
      // The end of the sheet closes a rule too.
      if (brace !== "{" && depth && --depth === 0) this.addRule(selectors, text, isLate);
    }
  }

  /** An element's style, from its own attribute and from the sheet, with each property once. */
  styleOf(tag: string, { class: classes = "", id, style = "" }: Attributes): string {
    const names = [...classes.split(/\s+/).map((it) => `.${it}`), `#${id ?? ""}`];
    const selectors = [tag, ...names, ...names.map((it) => tag + it)];
    const given = selectors.flatMap((it) => this.rules.get(it.toLowerCase()) ?? []);
    const all = prevailing([...given, ...this.parse(style.toLowerCase(), 2 * ID_WEIGHT)]);
    return all.map(({ property, value }) => `${property}:${value}`).join(";");
  }

  private addRule(selectors: string, body: string, isLate: boolean) {
    const isBodyGrave = isGrave(body);
    for (const selector of selectors.split(",").map((it) => it.trim())) {
      const isSimple = SIMPLE.test(selector);
      if (isLate || !isSimple) this.hasUnreadRule ||= !selector.startsWith("@") && isBodyGrave;
      if (!isSimple) continue;
      const telling = this.parse(body, weightOf(selector)).flatMap((it) => {
        if (TELLING.test(it.property)) return it;
        return mayHide(it.property, it.value) ? { ...it, property: UNKNOWN } : [];
      });
      this.rules.set(selector, prevailing([...(this.rules.get(selector) ?? []), ...telling]));
    }
  }

  private parse(body: string, weight: number): Declaration[] {
    return body.split(";").flatMap((written) => {
      const colon = written.indexOf(":");
      const [value, importance] = written.slice(colon + 1).split("!");
      const property = written
        .slice(0, colon)
        .trim()
        .replace(/(?<=^text-decoration)-line$/, "");
      const rank = weight + (importance ? 3 * ID_WEIGHT : 0);
      return colon < 0 ? [] : { property, value: value.trim(), rank, order: this.count++ };
    });
  }
}

function isGrave(body: string): boolean {
  return GRAVE.test(body) || !isLegible(lookOf(body));
}

function weightOf(selector: string): number {
  const named = selector.includes("#") ? ID_WEIGHT : selector.includes(".") ? CLASS_WEIGHT : 0;
  return named + Number(/^\w/.test(selector));
}

function prevailing(all: Declaration[]): Declaration[] {
  const ranked = all.toSorted((one, other) => one.rank - other.rank || one.order - other.order);
  return [...new Map(ranked.map((it) => [it.property, it])).values()];
}
