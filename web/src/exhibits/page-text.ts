// The words of a web page, or of an e-mail that is written as one. It is only parsed: nothing in it is run
// or fetched.

import { Parser } from "htmlparser2";
import type { Values } from "../import/builder";
import { Sheet } from "../import/html-sheet";
import { scriptOf, valuesOf } from "../import/html-values";
import type { Script } from "../import/scripts";
import type { Parsed } from "./parser";
import { asHidden, paragraphsOf, quoted } from "./quoting";

const BLOCK =
  /^(p|div|li|tr|h[\dr]|title|blockquote|d[dt]|pre|section|article|aside|nav|main|header|footer|address|(fig)?caption|summary|center)$/;
const HIDING = /(^|;)(display:none|mso-hide:all)/;

/** What an element passes on to those inside it. */
interface Context {
  values: Values;
  script?: Script;
  isHidden?: boolean;
  /** The condition on a style sheet, if it is one. */
  sheetMedia?: string;
}

export function readPage(html: string): Parsed {
  const [sheet, stack]: [Sheet, Context[]] = [new Sheet(), [{ values: {} }]];
  let [words, hidden, guides] = ["", "", ""];
  let [isCode, isGuide, isTitle, hasWords, sheetStrikes] = [false, false, false, false, false];
  const write = (text: string) => {
    if (stack.at(-1)!.isHidden) return void (hidden += text);
    words += text;
    hidden += text.trim() || text === "\n\n" ? "\n\n" : text;
  };
  const mark = (name: string, isOpening: boolean) => {
    if (name === "script") isCode = isOpening;
    if (name === "title") isTitle = isOpening;
    if (["rt", "rp"].includes(name)) isGuide = isOpening;
    if (BLOCK.test(name)) write("\n\n");
    else if (/^(br|td|th|option|button)$/.test(name)) write(" ");
  };
  new Parser({
    onopentag(name, attributes) {
      const [outer, css] = [stack.at(-1)!, sheet.styleOf(name, attributes)];
      stack.push({
        values: valuesOf(name, attributes, css, outer.values),
        script: scriptOf(name, css) ?? outer.script,
        isHidden: outer.isHidden || "hidden" in attributes || HIDING.test(css),
        sheetMedia: name === "style" ? (attributes.media ?? "") : undefined,
      });
      mark(name, true);
    },
    onclosetag(name) {
      mark(name, false);
      if (stack.length > 1) stack.pop();
    },
    ontext(text) {
      const { values, script, sheetMedia } = stack.at(-1)!;
      if (sheetMedia !== undefined) {
        sheetStrikes ||= /line-through/i.test(text);
        sheet.add(text, hasWords, sheetMedia);
      } else if (isGuide) guides += text;
      else if (!isCode) {
        hasWords ||= !isTitle && !!text.trim();
        write(quoted(text, script, !!values.strike));
      }
    },
  }).end(html);
  return {
    parts: [...paragraphsOf(`${words}\n\n${guides}`), ...asHidden(hidden)],
    gap: sheetStrikes && sheet.hasUnreadRule ? "has styles that may strike out words" : undefined,
  };
}
