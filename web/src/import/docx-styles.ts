// What a Word file's styles make of a paragraph and of a run. A style can strike a word out or hide it.

import { ON } from "../format/formatting";
import { PLAIN, type Style } from "../format/styles";
import type { Values } from "./builder";
import { type Position, regionsOf } from "./docx-regions";
import { type Element, NOTHING } from "./docx-xml";
import { isLegible, lookOf } from "./html-legibility";
import type { Script } from "./scripts";

/** Styles can be based on each other in a ring. */
const LONGEST_CHAIN = 64;
/** Text that is moved this many half-points from the line reads as raised or lowered. */
const SHIFT_HALF_POINTS = 4;
const MARKINGS = ["w:highlight", "w:bdr", "w:em", "w:outline", "w:emboss", "w:imprint"];
const DEEPEST_HEADING = 6;
const QUOTES = ["quote", "intense quote", "quotations", "block text"];

export interface Look {
  values: Values;
  isHidden: boolean;
  /** Whether its colour or its size may keep it from being read. */
  isIllegible: boolean;
  isInCapitals: boolean;
  /** Whether a colour, a marker, a box or the like sets it off. */
  isMarked: boolean;
  /** Such as `de-DE`. */
  language?: string;
  script?: Script;
  /** How far it is moved up from the line, in half-points. */
  shift: number;
  font?: string;
  /** The size of its letters. */
  points: number;
}

/** What a run is in. */
interface Setting {
  paragraph: Element;
  table?: Element;
  cell?: Element;
  /** What the table's style gives the cell, the weightiest first. */
  cellStyles?: Element[];
  /** Whether it is drawn as a heading or as a link, which need no style to be bold or underlined. */
  isHeading?: boolean;
  isLink?: boolean;
}

export class Styles {
  private readonly byId: Map<string | undefined, Element>;
  /** The id of the style of a paragraph that names none. */
  private readonly usual?: string;
  /** The properties of a run that no style speaks of. */
  private readonly defaults: Element[];
  private readonly paragraphDefaults: Element[];

  constructor(root: Element) {
    const all = root.all("w:style");
    this.defaults = root.find("w:rPrDefault").flatMap((it) => it.all("w:rPr"));
    this.paragraphDefaults = root.find("w:pPrDefault");
    this.byId = new Map(all.map((it) => [it.attributes["w:styleId"] ?? "", it]));
    this.usual = all.find(
      ({ attributes: it }) => it["w:type"] === "paragraph" && /1|true/.test(it["w:default"] ?? ""),
    )?.attributes["w:styleId"];
  }

  /** A style and those that it is based on, the nearest first. */
  chain(id: string | undefined): Element[] {
    const chain: Element[] = [];
    for (let style; chain.length < LONGEST_CHAIN && (style = this.byId.get(id));) {
      chain.push(style);
      id = style.value("w:basedOn");
    }
    return chain;
  }

  ofParagraph(paragraph: Element): Element[] {
    return this.chain(paragraph.value("w:pPr", "w:pStyle") ?? this.usual);
  }

  kindOf(paragraph: Element, isItem: boolean): Style {
    const id = paragraph.value("w:pPr", "w:pStyle");
    const chain = this.chain(id);
    const names = (chain.length ? chain : [NOTHING]).map((it) =>
      (it.value("w:name") ?? it.attributes["w:styleId"] ?? id ?? "").toLowerCase(),
    );
    // A firm's own style is a heading by its level in the outline, or by the style that it is based on.
    const outline = (it?: Element) => Number(it?.value("w:pPr", "w:outlineLvl")) + 1;
    const levels = names.map(
      (name, nth) =>
        ["title", "subtitle"].indexOf(name) + 1 ||
        Number(/^heading ?([1-9])$/.exec(name)?.[1]) ||
        outline(chain[nth]),
    );
    // Numbered clauses are often in the outline too, and must go on counting.
    const isNamed = /^((sub)?title|heading ?\d)$/.test(names[0]);
    const level = isNamed ? levels[0] : isItem ? 0 : outline(paragraph) || levels.find((it) => it);
    if (level && level <= DEEPEST_HEADING) return { kind: "heading", level };
    return names.some((it) => QUOTES.includes(it)) ? { kind: "quote" } : PLAIN;
  }

  /** Whether a paragraph runs from right to left. */
  isLeftward(paragraph: Element): boolean {
    const layers = [paragraph, ...this.ofParagraph(paragraph), ...this.paragraphDefaults];
    return layers.flatMap((it) => it.child("w:pPr")?.flag("w:bidi") ?? [])[0] ?? false;
  }

  beginsPage(paragraph: Element): boolean {
    const layers = [paragraph, ...this.ofParagraph(paragraph)];
    return layers.flatMap((it) => it.child("w:pPr")?.flag("w:pageBreakBefore") ?? [])[0] ?? false;
  }

  /** The properties with some name that bear on a paragraph, the weightiest first. */
  settingsOf(paragraph: Element, name: string): Element[] {
    const layers = [paragraph, ...this.ofParagraph(paragraph), ...this.paragraphDefaults];
    return layers.flatMap((it) => it.child("w:pPr")?.child(name) ?? []);
  }

  /** How far a paragraph is set in, in twentieths of a point. The level of its list may say. */
  marginOf(paragraph: Element, level = NOTHING): number {
    const margins = [paragraph, level, ...this.ofParagraph(paragraph)].map((it) => {
      const { attributes } = it.child("w:pPr")?.child("w:ind") ?? NOTHING;
      return attributes["w:left"] ?? attributes["w:start"];
    });
    return parseInt(margins.find((it) => it) ?? "") || 0;
  }

  /** The parts of a table's style that apply to a cell, the weightiest first. */
  ofCell(table: Element, row: Position, cell: Position): Element[] {
    const chain = this.ofTable(table);
    const parts = chain.flatMap((it) => it.all("w:tblStylePr"));
    const named = (region: string) => parts.filter((it) => it.attributes["w:type"] === region);
    return [...regionsOf(table, chain, row, cell).flatMap(named), ...chain];
  }

  /** Whether a table's style strikes or hides some rows or columns, and the table does not say which. */
  mayStrikePartOf(table: Element): boolean {
    if (table.child("w:tblPr")?.child("w:tblLook")) return false;
    const parts = this.ofTable(table).flatMap((it) => it.all("w:tblStylePr"));
    return parts.some((it) => it.find("w:strike", "w:dstrike", "w:vanish").length);
  }

  private ofTable(table?: Element): Element[] {
    return this.chain(table?.value("w:tblPr", "w:tblStyle"));
  }

  /** The look of a run, or of the mark that ends a paragraph, given its own properties. */
  look(own: Element = NOTHING, setting: Setting): Look {
    const { paragraph, table, cell, cellStyles = [], isHeading, isLink } = setting;
    const propertiesOf = (chain: Element[]) => chain.flatMap((it) => it.child("w:rPr") ?? []);
    const inner = propertiesOf(this.chain(own.value("w:rStyle")));
    const layers = [inner, ...[this.ofParagraph(paragraph), cellStyles].map(propertiesOf)];
    const outer = [...layers.slice(1).flat(), ...this.defaults];
    const nearest = (name: string, among = [own, ...inner, ...outer]) =>
      among.find((it) => it.child(name)) ?? NOTHING;
    const isOn = (name: string, among?: Element[]) => !!nearest(name, among).flag(name);
    // The styles of the run, the paragraph and the table each switch these over, so two cancel out.
    const toggled = (name: string, among = layers) => {
      const flags = among.flatMap((layer) => nearest(name, layer).flag(name) ?? []);
      const times = flags.filter((it) => it).length;
      const isUsual = among === layers && isOn(name, this.defaults);
      return own.flag(name) ?? (isUsual ? times > 0 || !flags.length : times % 2 === 1);
    };
    // Arabic and Hebrew have a weight and a slant of their own.
    const script = isOn("w:rtl") || isOn("w:cs") ? "Cs" : "";
    const emphases = {
      bold: toggled(`w:b${script}`, isHeading ? [inner] : layers),
      italic: toggled(`w:i${script}`),
      underline: isOn("w:u", isLink ? [own] : undefined),
      strike: toggled("w:strike") || isOn("w:dstrike"),
    };
    const [alignment, position] = ["w:vertAlign", "w:position"].map((it) => nearest(it).value(it));
    const fonts = [own, ...inner, ...outer].map(
      (it) => (it.child("w:rFonts") ?? NOTHING).attributes,
    );
    const [ink, marker, size] = ["w:color", "w:highlight", "w:sz"].map((it) =>
      nearest(it).value(it),
    );
    const shaded = [
      nearest("w:shd"),
      ...[paragraph, ...this.ofParagraph(paragraph)].map((it) => it.child("w:pPr")),
      ...[cell, ...cellStyles].map((it) => it?.child("w:tcPr")),
      table?.child("w:tblPr"),
    ];
    const fill = shaded.map((it) => it?.child("w:shd")?.attributes["w:fill"]).find(isColour);
    const points = parseFloat(size ?? "20") / (size?.endsWith("pt") ? 1 : 2);
    return {
      points,
      isIllegible: isIllegible(points, ink, marker, fill),
      values: Object.fromEntries(
        Object.entries(emphases).map(([name, is]) => [name, is ? ON : ""]),
      ),
      isHidden: toggled("w:vanish"),
      isInCapitals: toggled("w:caps") || toggled("w:smallCaps"),
      isMarked:
        (!isLink && isColour(ink) && ink !== "000000") ||
        isColour(nearest("w:shd").child("w:shd")?.attributes["w:fill"]) ||
        MARKINGS.some((it) => isOn(it)),
      language: [own, ...inner, ...outer].map((it) => it.value("w:lang")).find((it) => it),
      script: alignment === "superscript" ? "sup" : alignment === "subscript" ? "sub" : undefined,
      shift: (parseFloat(position ?? "") || 0) * (position?.endsWith("pt") ? 2 : 1),
      font: fonts.find((it) => it["w:ascii"] ?? it["w:asciiTheme"])?.["w:ascii"],
    };
  }
}

function isColour(written = ""): boolean {
  return /^[\da-f]{6}$/i.test(written);
}

/** A run is judged as a paste is. Ink of no colour stands out from any fill, but not from a black marker. */
function isIllegible(points: number, ink?: string, marker?: string, fill = "ffffff"): boolean {
  const paper = marker === "black" ? "000000" : isColour(ink) ? fill : "ffffff";
  const css = `color:#${isColour(ink) ? ink : "000000"};background:#${paper};font-size:${points}pt`;
  return !isLegible(lookOf(css.toLowerCase()));
}

/** Whether a run reads as raised or lowered, in a paragraph that is itself moved up so far. */
export function scriptOf({ script, shift }: Look, baseline = 0): Script | undefined {
  if (script || Math.abs(shift - baseline) < SHIFT_HALF_POINTS) return script;
  return shift > baseline ? "sup" : "sub";
}
