// Formatted text from HTML, which is how the web, Word and the other importers all give it.
//
// The markup is read by a parser that makes no elements, so nothing in it can run or be fetched, and
// only the few values that a document knows come out.

import { Parser } from "htmlparser2";
import { type Emphasis, ON, type RichText } from "../format/formatting";
import { numberLabelled } from "../format/numbering";
import {
  DEEPEST,
  exhibitAt,
  parseStyle,
  MOST_CELLS,
  NOTE_SIGN,
  newNoteLabel,
  nextStyle,
  PLAIN,
  safeAddress,
  type Style,
} from "../format/styles";
import { Builder, type Values } from "./builder";
import { isBacklink, isWordLabel, noteDefined, noteReferred, wordDepth } from "./dialects";

type Attributes = Record<string, string | undefined>;

const UNSEEN = new Set(
  "head title script style template noscript svg object iframe xml select".split(" "),
);
const BLOCKS = new Set(
  "p div li ul ol dl dt dd h1 h2 h3 h4 h5 h6 blockquote pre table caption section article header footer aside nav main figure figcaption address hr".split(
    " ",
  ),
);
const EMPHASIS_TAGS: Record<Emphasis, string[]> = {
  bold: ["b", "strong", "th"],
  italic: ["i", "em", "cite"],
  underline: ["u"],
  strike: ["s", "strike", "del"],
  code: ["code", "pre", "kbd", "tt"],
};
/** Raised and lowered digits have characters of their own, without which 10² would read as 102. */
const SCRIPTS: Record<string, string> = { sup: "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻", sub: "₀₁₂₃₄₅₆₇₈₉₊₋" };

interface Row {
  /** How many columns the latest cell spans, which is none before the first. */
  spanned: number;
}

/** What an element passes on to those inside it. */
interface Context {
  values: Values;
  style: Style;
  keepsSpaces?: boolean;
  isUnseen?: boolean;
  script?: string;
  /** How far the text had got when the nearest block around it began. */
  openedAt?: number;
  /** The list that it is in, with the number of its first item and of the latest. */
  list?: { kind: "bullet" | "number"; depth: number; start: number; latest?: number };
  row?: Row;
  /** The text that Word writes before a list's item, which is being collected. */
  label?: { text: string };
}

export interface Imported extends RichText {
  /** How many pictures were left out. */
  pictures: number;
}

export function fromHtml(html: string): Imported {
  const reader = new Reader();
  new Parser(reader).end(html);
  return reader.finish();
}

class Reader {
  private readonly builder = new Builder();
  private readonly stack: Context[] = [{ values: {}, style: PLAIN }];
  /** The label that each note of the source has here, and the labels whose text has come. */
  private readonly labels = new Map<string, string>();
  private readonly defined = new Set<string>();
  /** For each depth, the number that would follow the last of Word's items. */
  private nextNumbers: number[] = [];
  private wordDepth = 0;
  private pictures = 0;

  private get context(): Context {
    return this.stack.at(-1)!;
  }

  onopentag(tag: string, attributes: Attributes) {
    const [outer, css] = [this.context, attributes.style?.toLowerCase() ?? ""];
    const context = { ...outer, values: valuesOf(tag, attributes, css, outer.values) };
    this.stack.push(context);
    context.isUnseen ||= UNSEEN.has(tag) || "hidden" in attributes || /display:\s*none/.test(css);
    context.isUnseen ||= tag === "a" && isBacklink(attributes);
    if (context.isUnseen) return;
    context.keepsSpaces ||= tag === "pre" || /white-space:\s*(pre|break-spaces)/.test(css);
    const raised = /vertical-align:\s*(sup|sub)/.exec(css)?.[1] ?? tag;
    if (raised === "sup" || raised === "sub") context.script = SCRIPTS[raised];
    this.wordDepth = wordDepth(css) ?? this.wordDepth;
    if (isWordLabel(css)) context.label = { text: "" };

    const note = noteReferred(tag, attributes);
    if (note) {
      this.builder.write(NOTE_SIGN, { note: this.labelOf(note) });
      context.isUnseen = true;
    } else if (tag === "img") this.placePicture(attributes.src ?? "");
    else if (outer.row) this.openInRow(tag, attributes, outer.row);
    else if (tag === "br") this.builder.breakLine();
    else if (tag === "tr") {
      context.row = { spanned: 0 };
      this.builder.breakParagraph({ kind: "row" });
      this.builder.beginParagraph();
    } else if (BLOCKS.has(tag)) {
      context.style = this.styleOf(tag, attributes, context);
      this.builder.breakParagraph(context.style);
      context.openedAt = this.builder.progress;
    }
  }

  onclosetag(tag: string) {
    const closed = this.stack.length > 1 ? this.stack.pop()! : this.context;
    const { label, row, style, values } = this.context;
    if (closed.isUnseen) return;
    // Where spaces are kept, so are empty paragraphs.
    const isEmpty =
      /^(p|li|h\d|blockquote)$/.test(tag) && closed.openedAt === this.builder.progress;
    if (isEmpty && closed.keepsSpaces && !row) this.builder.beginParagraph();
    if (closed.label && !label) this.beginWordItem(closed.label.text.trim());
    else if (row) void (BLOCKS.has(tag) && this.builder.writeCollapsed(" ", values));
    else if (BLOCKS.has(tag) || tag === "tr") this.builder.breakParagraph(nextStyle(style));
  }

  ontext(source: string) {
    const { isUnseen, label, row, keepsSpaces, script, values } = this.context;
    if (isUnseen) return;
    if (label) return void (label.text += source);
    const text = script
      ? source.replace(/[\d+-]/g, (it) => script["0123456789+-".indexOf(it)])
      : source;
    if (!keepsSpaces) return this.builder.writeCollapsed(text, values);
    if (row) return this.builder.write(text.replace(/[\t\r\n]/g, " "), values);
    for (const [index, line] of text.split(/\r\n?|\n/).entries()) {
      if (index) this.builder.breakLine();
      this.builder.write(line, values);
    }
  }

  finish(): Imported {
    const { text, spans } = this.builder.finish();
    // A reference that was cut from a document and comes without its note must find that note again.
    const kept = new Map(
      [...this.labels]
        .filter(([, it]) => !this.defined.has(it))
        .map(([source, it]) => [it, source]),
    );
    for (const span of spans)
      if (span.attribute === "note")
        span.value = kept.get(span.value)?.slice(0, 64).toWellFormed() ?? span.value;
    return { text, spans, pictures: this.pictures };
  }

  /** A picture is a paragraph of its own. One that is not an exhibit, or cannot be that, is left out. */
  private placePicture(source: string) {
    const [exhibit, { row, style }] = [exhibitAt(source), this.context];
    if (!exhibit || row || style.kind === "note") return void this.pictures++;
    this.builder.breakParagraph({ kind: "picture", exhibit });
    this.builder.beginParagraph();
    this.builder.breakParagraph(nextStyle(style));
  }

  /** A cell holds one line, so whatever would begin another in it is only a space. */
  private openInRow(tag: string, attributes: Attributes, row: Row) {
    const isOwnCell = (tag === "td" || tag === "th") && !this.stack.at(-3)?.row;
    if (!isOwnCell)
      return void (/^(br|td|th|p|div|li)$/.test(tag) && this.builder.writeCollapsed(" ", {}));
    for (let skipped = 0; skipped < row.spanned; skipped++) this.builder.nextCell();
    row.spanned = Math.min(count(attributes.colspan) || 1, MOST_CELLS);
  }

  private styleOf(tag: string, attributes: Attributes, context: Context): Style {
    const { list, style } = context;
    const note = noteDefined(attributes);
    if (note) {
      this.defined.add(this.labelOf(note));
      return { kind: "note", label: this.labelOf(note) };
    }
    if (style.kind === "note") return style;
    const own = parseStyle(attributes["data-style"] ?? "");
    if (own.kind === "picture") return own;
    if (/^h[1-6]$/.test(tag)) return { kind: "heading", level: Number(tag[1]) };
    if (tag === "blockquote" || /Mso(Intense)?Quote/.test(attributes.class ?? ""))
      return { kind: "quote" };
    if (tag === "ul" || tag === "ol") {
      const depth = Math.min(DEEPEST, list ? list.depth + 1 : 0);
      context.list = {
        kind: tag === "ul" ? "bullet" : "number",
        depth,
        start: count(attributes.start) ?? 1,
      };
    }
    if (tag !== "li" || !list) return style;
    const { kind, depth, latest } = list;
    const expected = latest === undefined ? undefined : latest + 1;
    list.latest = count(attributes.value) ?? expected ?? list.start;
    const start = list.latest === expected ? undefined : list.latest;
    return kind === "bullet" ? { kind, depth } : { kind, depth, start };
  }

  /**
   * Others may cite an item by its number, so that must not change. An item whose label is not one
   * that a list here could have, such as 4.2, keeps it as text.
   */
  private beginWordItem(label: string) {
    const depth = Math.min(DEEPEST, this.wordDepth);
    const number = numberLabelled(depth, label);
    const isBullet = /^([^\p{L}\p{N}]|[oØü])$/u.test(label);
    const { row, style } = this.context;
    if (row || style.kind === "heading" || (number === undefined && !isBullet))
      return this.builder.writeCollapsed(`${label} `, {});
    this.nextNumbers.length = depth + 1;
    if (number === undefined) return this.builder.breakParagraph({ kind: "bullet", depth });
    const start = number === this.nextNumbers[depth] ? "+" : number;
    this.nextNumbers[depth] = number + 1;
    this.builder.breakParagraph({ kind: "number", depth, start });
  }

  private labelOf(source: string): string {
    if (!this.labels.has(source)) this.labels.set(source, newNoteLabel());
    return this.labels.get(source)!;
  }
}

function count(written?: string): number | undefined {
  return /^\d{1,9}$/.test(written ?? "") ? Number(written) : undefined;
}

function valuesOf(tag: string, attributes: Attributes, css: string, outer: Values): Values {
  const values = { ...outer };
  for (const [emphasis, tags] of Object.entries(EMPHASIS_TAGS))
    if (tags.includes(tag)) values[emphasis as Emphasis] = ON;
  const declared = (property: string) =>
    new RegExp(`(?:^|[;\\s])${property}:([^;]*)`).exec(css)?.[1];
  const [weight, slant, lines] = ["font-weight", "font-style", "text-decoration(?:-line)?"].map(
    (it) => css && declared(it),
  );
  if (weight) values.bold = /bold|[6-9]00/.test(weight) ? ON : "";
  if (slant) values.italic = /italic|oblique/.test(slant) ? ON : "";
  if (tag === "a") {
    const address = attributes.href ?? "";
    values.link = exhibitAt(address) ? address : safeAddress(address);
  }
  if (lines?.includes("underline") && !values.link) values.underline = ON;
  if (lines?.includes("line-through")) values.strike = ON;
  return values;
}
