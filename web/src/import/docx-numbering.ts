// The label that Word shows before each numbered paragraph. Mammoth knows only that a paragraph is in
// a list, but people cite paragraphs by number, so an import must not change one.

import { DomUtils, parseDocument } from "htmlparser2";
import { bulletAt, letters, roman } from "../format/numbering";

type Element = ReturnType<typeof DomUtils.getElementsByTagName>[number];
type Node = Pick<Element, "children">;

interface Level {
  start: number;
  format: string;
  /** Such as `%1.%2`, in which each number stands for the count at that level. */
  pattern: string;
}

interface List {
  levels: Level[];
  /** Lists with one definition share these. */
  counts: (number | undefined)[];
  /** The levels that start again the first time that this list is used. */
  restarts: Map<number, number>;
}

export interface Label {
  depth: number;
  text: string;
}

/** Styles can be based on each other in a ring. */
const LONGEST_CHAIN = 16;

export class Labeller {
  private readonly lists = new Map<string, List>();
  private readonly styles: Map<string, Node>;

  constructor(numberingXml: string, stylesXml: string) {
    const numbering = parse(numberingXml);
    const byId = (nodes: Element[], id: string) => new Map(nodes.map((it) => [it.attribs[id], it]));
    const definitions = byId(all("w:abstractNum", numbering), "w:abstractNumId");
    this.styles = byId(all("w:style", parse(stylesXml)), "w:styleId");
    const counts = new Map([...definitions.keys()].map((id) => [id, []]));
    for (const list of all("w:num", numbering)) {
      const id = value("w:abstractNumId", list) ?? "";
      if (!definitions.has(id)) continue;
      const levels: Level[] = [];
      for (const level of [...all("w:lvl", definitions.get(id)!), ...all("w:lvl", list)])
        levels[depthOf(level.attribs["w:ilvl"])] = {
          start: Number(value("w:start", level)) || 0,
          format: value("w:numFmt", level) ?? "decimal",
          pattern: value("w:lvlText", level)?.slice(0, 100) ?? "",
        };
      const restarts = all("w:lvlOverride", list).flatMap((it): [number, number][] => {
        const start = value("w:startOverride", it);
        return start ? [[depthOf(it.attribs["w:ilvl"]), Number(start) || 0]] : [];
      });
      this.lists.set(list.attribs["w:numId"], {
        levels,
        counts: counts.get(id)!,
        restarts: new Map(restarts),
      });
    }
  }

  /** The label of the next paragraph, given the XML of its properties. */
  next(propertiesXml: string): Label | undefined {
    const own = parse(propertiesXml);
    const chain = [own];
    for (
      let name = value("w:pStyle", own);
      name && this.styles.has(name) && chain.length < LONGEST_CHAIN;
    ) {
      chain.push(this.styles.get(name)!);
      name = value("w:basedOn", chain.at(-1)!);
    }
    const inherited = (tag: string) => chain.map((it) => value(tag, it)).find((it) => it);
    const [list, depth] = [
      this.lists.get(inherited("w:numId") ?? ""),
      depthOf(inherited("w:ilvl")),
    ];
    const level = list?.levels[depth];
    if (!level) return;

    const { levels, counts, restarts } = list;
    counts[depth] = restarts.get(depth) ?? (counts[depth] ?? level.start - 1) + 1;
    counts.length = depth + 1;
    restarts.delete(depth);
    if (level.format === "bullet") return { depth, text: bulletAt(depth) };
    const text = level.pattern.replace(/%([1-9])/g, (_, place) =>
      spell(counts[place - 1] ?? levels[place - 1]?.start ?? 1, levels[place - 1]?.format),
    );
    return text.trim() ? { depth, text } : undefined;
  }
}

function spell(number: number, format = ""): string {
  const speller = /Letter$/.test(format) ? letters : /Roman$/.test(format) ? roman : String;
  return format === "none"
    ? ""
    : format.startsWith("upper")
      ? speller(number).toUpperCase()
      : speller(number);
}

function depthOf(written?: string): number {
  return /^[0-8]$/.test(written ?? "") ? Number(written) : 0;
}

function parse(xml: string): Node {
  return parseDocument(xml, { xmlMode: true });
}

function all(tag: string, within: Node): Element[] {
  return DomUtils.getElementsByTagName(tag, within.children);
}

function value(tag: string, within: Node): string | undefined {
  return all(tag, within)[0]?.attribs["w:val"];
}
