// What a Word file's styles make of a paragraph and of a run. A style can strike a word out or hide it.

import { ON } from "../format/formatting";
import { PLAIN, type Style } from "../format/styles";
import type { Values } from "./builder";
import { type Element, NOTHING } from "./docx-xml";
import { isLegible, lookOf } from "./html-legibility";
import type { Script } from "./scripts";

/** Styles can be based on each other in a ring. */
const LONGEST_CHAIN = 64;
/** Text that is moved this many half-points from the line reads as raised or lowered. */
const SHIFT_HALF_POINTS = 4;
const QUOTES = ["quote", "intense quote", "quotations", "block text"];

export interface Look {
  values: Values;
  isHidden: boolean;
  /** Whether its colour or its size may keep it from being read. */
  isIllegible: boolean;
  isInCapitals: boolean;
  script?: Script;
  /** How far it is moved up from the line, in half-points. */
  shift: number;
  font?: string;
}

/** What a run is in. */
interface Setting {
  paragraph: Element;
  table?: Element;
  cell?: Element;
}

export class Styles {
  private readonly byId: Map<string | undefined, Element>;
  /** The id of the style of a paragraph that names none. */
  private readonly usual?: string;
  /** The properties of a run that no style speaks of. */
  private readonly defaults: Element[];

  constructor(root: Element) {
    const all = root.all("w:style");
    this.defaults = root.find("w:rPrDefault").flatMap((it) => it.all("w:rPr"));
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

  kindOf(paragraph: Element): Style {
    const id = paragraph.value("w:pPr", "w:pStyle");
    const name = (this.byId.get(id)?.value("w:name") ?? id ?? "").toLowerCase();
    const level = ["title", "subtitle"].indexOf(name) + 1 || /^heading ?([1-6])$/.exec(name)?.[1];
    if (level) return { kind: "heading", level: Number(level) };
    return QUOTES.includes(name) ? { kind: "quote" } : PLAIN;
  }

  /** Whether a table's style strikes or hides some rows or columns only, which is not worked out here. */
  strikesPartOf(table: Element): boolean {
    const parts = this.ofTable(table).flatMap((it) => it.all("w:tblStylePr"));
    return parts.some((it) => it.find("w:strike", "w:dstrike", "w:vanish").length);
  }

  private ofTable(table?: Element): Element[] {
    return this.chain(table?.value("w:tblPr", "w:tblStyle"));
  }

  /** The look of a run, or of the mark that ends a paragraph, given its own properties. */
  look(own: Element = NOTHING, { paragraph, table, cell }: Setting): Look {
    const propertiesOf = (chain: Element[]) => chain.flatMap((it) => it.child("w:rPr") ?? []);
    const inner = propertiesOf(this.chain(own.value("w:rStyle")));
    const outer = [
      ...propertiesOf([...this.ofParagraph(paragraph), ...this.ofTable(table)]),
      ...this.defaults,
    ];
    const nearest = (name: string, among = [own, ...inner, ...outer]) =>
      among.find((it) => it.child(name)) ?? NOTHING;
    const isOn = (name: string, among?: Element[]) => !!nearest(name, among).flag(name);
    // Where both the run's style and the paragraph's switch one of these on, it is off.
    const toggled = (name: string) => own.flag(name) ?? isOn(name, inner) !== isOn(name, outer);
    // The weight of a heading and the line under a link are drawn here without being asked for.
    const emphases = {
      bold: isOn("w:b", [own, ...inner]),
      italic: isOn("w:i", [own, ...inner]),
      underline: isOn("w:u", [own]),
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
      cell?.child("w:tcPr"),
      table?.child("w:tblPr"),
    ];
    const fill = shaded.map((it) => it?.child("w:shd")?.attributes["w:fill"]).find(isColour);
    return {
      isIllegible: isIllegible(ink, marker, fill, size),
      values: Object.fromEntries(
        Object.entries(emphases).map(([name, is]) => [name, is ? ON : ""]),
      ),
      isHidden: toggled("w:vanish"),
      isInCapitals: toggled("w:caps"),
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
function isIllegible(ink?: string, marker?: string, fill = "ffffff", halfPoints = "22"): boolean {
  const paper = marker === "black" ? "000000" : isColour(ink) ? fill : "ffffff";
  const points = parseFloat(halfPoints) / (halfPoints.endsWith("pt") ? 1 : 2);
  const css = `color:#${isColour(ink) ? ink : "000000"};background:#${paper};font-size:${points}pt`;
  return !isLegible(lookOf(css.toLowerCase()));
}

/** Whether a run reads as raised or lowered, in a paragraph that is itself moved up so far. */
export function scriptOf({ script, shift }: Look, baseline = 0): Script | undefined {
  if (script || Math.abs(shift - baseline) < SHIFT_HALF_POINTS) return script;
  return shift > baseline ? "sup" : "sub";
}
