// The label that Word shows before each numbered paragraph. The file holds only the rules for
// counting, and people cite paragraphs by number, so an import must count exactly as Word does.

import type { Builder, Label } from "./builder";
import { numeral } from "./docx-numerals";
import type { Look, Styles } from "./docx-styles";
import { bulletLabel, inFont, UNKNOWN_SYMBOL } from "./symbols";
import { type Element, NOTHING } from "./docx-xml";

const LONGEST_PATTERN = 200;

/** What comes before a paragraph of a list. */
export interface Marker {
  depth: number;
  /** The same for all paragraphs that are counted together. */
  list: object;
  /** How far its words are set in, in twentieths of a point. */
  margin: number;
  /** It is absent if nothing is shown, as for the second paragraph of an item. */
  label?: Label;
}

interface Level {
  source: Element;
  font?: string;
  start: number;
  format: string;
  /** Such as `%1.%2`, in which each number stands for the count at that level. */
  pattern: string;
  /** Whether it shows every count in digits, as "Section 1.01" does under "Article I". */
  isLegal: boolean;
  /** Whether its paragraphs are counted and show nothing for it. */
  isHidden: boolean;
  /** It starts again after a paragraph whose depth is less than this. */
  restartsAbove: number;
  /** The id of the style whose paragraphs are at this level. */
  style?: string;
}

interface List {
  levels: (Level | undefined)[];
  /** Lists with one definition share these. */
  counts: (number | undefined)[];
  /** The depths that start again the first time that this list is used. */
  restarts: Set<number>;
}

export class Labeller {
  private readonly lists = new Map<string | undefined, List>();

  constructor(
    numbering: Element,
    private readonly styles: Styles,
  ) {
    const byId = (name: string, id: string) =>
      new Map(numbering.all(name).map((it) => [it.attributes[id] ?? "", it]));
    const [lists, definitions] = [
      byId("w:num", "w:numId"),
      byId("w:abstractNum", "w:abstractNumId"),
    ];
    const definitionOf = (list?: Element) => definitions.get(list?.value("w:abstractNumId") ?? "");
    const counts = new Map([...definitions.values()].map((it) => [it, []]));
    for (const [id, list] of lists) {
      // A definition may only name a list style, whose own list has the levels.
      const [style] = styles.chain(definitionOf(list)?.value("w:numStyleLink"));
      const linked = lists.get(style?.value("w:pPr", "w:numPr", "w:numId") ?? "");
      const definition = definitionOf(linked ?? list);
      if (definition)
        this.lists.set(id, { ...levelsOf(definition, list), counts: counts.get(definition)! });
    }
  }

  /** Counts a paragraph whose mark has some look. The builder is told if its label may be wrong. */
  next(paragraph: Element, mark: Look, builder: Builder): Marker | undefined {
    const chain = this.styles.ofParagraph(paragraph);
    const stated = (name: string) =>
      [paragraph, ...chain].map((it) => it.value("w:pPr", "w:numPr", name)).find((it) => it);
    const id = stated("w:numId") ?? "0";
    if (id === "0") return;
    const list = this.lists.get(id);
    const tied = chain
      .map((it) => list?.levels.findIndex((level) => level?.style === it.attributes["w:styleId"]))
      .find((depth) => depth !== -1);
    const depth = depthOf(stated("w:ilvl") ?? String(tied));
    const level = list?.levels[depth];
    if (!level) return void builder.omit("a paragraph's number that the file does not define");

    // Readers disagree about a list that is to start again at a level which its first item passes over.
    if ([...list.restarts].some((it) => it < depth))
      builder.omit("a list's new start, which may be counted otherwise");
    count(list, depth);
    const label = level.isHidden ? undefined : labelOf(list, depth, mark, builder);
    return {
      depth,
      list: list.counts,
      margin: this.styles.marginOf(paragraph, level.source),
      label,
    };
  }
}

/** A label looks as its level says, and otherwise as the mark at the end of its paragraph does. */
function labelOf(list: List, depth: number, mark: Look, builder: Builder): Label | undefined {
  const level = list.levels[depth]!;
  const look = level.source.child("w:rPr") ?? NOTHING;
  const drawn = (text: string, font = level.font ?? mark.font) =>
    inFont(text, font).replace(/\s+/g, " ").trim();
  if (level.format === "bullet") {
    if (level.source.child("w:lvlPicBulletId"))
      builder.omit("the picture before an item, which has a bullet here");
    // Word falls back on the font Symbol for its usual bullet.
    const sign = level.pattern === "\uf0b7" && !level.font ? "•" : drawn(level.pattern);
    return sign ? bulletLabel(depth, sign, builder) : undefined;
  }
  const language = look.value("w:lang") ?? mark.language;
  const text = level.pattern.replace(/%([1-9])/g, (_, place) => {
    const { start = 1, format = "decimal" } = list.levels[place - 1] ?? {};
    const number = list.counts[place - 1] ?? start;
    const isDigits = level.isLegal && format !== "decimalZero";
    const spelt = numeral(number, isDigits ? "decimal" : format, language);
    if (spelt === undefined) builder.omit(`the “${format}” numerals of a list`);
    return spelt ?? String(number);
  });
  const shown = drawn((look.flag("w:caps") ?? mark.isInCapitals) ? text.toUpperCase() : text);
  if (shown.includes(UNKNOWN_SYMBOL)) builder.omit("a symbol");
  if (shown && (look.flag("w:strike") ?? look.flag("w:dstrike") ?? mark.values.strike))
    builder.omit("the striking out of an item's number");
  return shown ? { depth, text: shown, number: list.counts[depth] } : undefined;
}

function count({ levels, counts, restarts }: List, depth: number) {
  if (restarts.delete(depth)) counts[depth] = undefined;
  for (const [other, level] of levels.entries()) {
    if (!level) continue;
    // A level that is passed over has had its first number, so 1.1 is followed by 2.
    if (other < depth)
      counts[other] = restarts.delete(other) ? level.start : (counts[other] ?? level.start);
    else if (other === depth) counts[other] = (counts[other] ?? level.start - 1) + 1;
    else if (depth < level.restartsAbove) counts[other] = undefined;
  }
}

function levelsOf(definition: Element, list: Element): Omit<List, "counts"> {
  const [levels, restarts] = [[] as List["levels"], new Set<number>()];
  for (const level of [...definition.all("w:lvl"), ...list.find("w:lvl")]) {
    const [depth, format] = [
      depthOf(level.attributes["w:ilvl"]),
      level.child("w:numFmt") ?? NOTHING,
    ];
    const [pattern, look] = [
      level.value("w:lvlText")?.slice(0, LONGEST_PATTERN) ?? "",
      level.child("w:rPr"),
    ];
    const fonts = look?.child("w:rFonts")?.attributes;
    levels[depth] = {
      source: level,
      font: fonts?.["w:ascii"] ?? fonts?.["w:hAnsi"],
      start: Number(level.value("w:start")) || 0,
      format: format.attributes["w:format"] ?? format.value() ?? "decimal",
      pattern,
      isHidden: !!look?.flag("w:vanish"),
      isLegal: !!level.flag("w:isLgl"),
      restartsAbove: Number(level.value("w:lvlRestart") ?? depth),
      style: level.value("w:pStyle"),
    };
  }
  for (const override of list.all("w:lvlOverride")) {
    const [depth, start] = [
      depthOf(override.attributes["w:ilvl"]),
      override.value("w:startOverride"),
    ];
    if (!start || !levels[depth]) continue;
    levels[depth].start = Number(start) || 0;
    restarts.add(depth);
  }
  return { levels, restarts };
}

function depthOf(written?: string): number {
  return /^[0-8]$/.test(written ?? "") ? Number(written) : 0;
}
