// Which pictures of a Word file may be partly out of sight: under something else, or cut off by what holds them.
// Nothing here lays out pages, so a picture counts as covered unless the file shows that it is not.

import { isClear, TWIPS_PER_POINT } from "./docx-clearance";
import {
  type Box,
  boxOf,
  isOn,
  mayOverlap,
  partsOf,
  type Placement,
  placementOf,
  type Shape,
  shapesOf,
  turnOf,
} from "./docx-shapes";
import type { Styles } from "./docx-styles";
import { type Element, NOTHING } from "./docx-xml";

/** No page holds more characters than this, if the end of a paragraph counts as a line of them. */
const [PAGE_CHARS, LINE_CHARS] = [12_000, 100];
/** The height that so many characters take at least, and the text's width if the file gives none. */
const [PAGE_POINTS, LINE_POINTS] = [600, 432];
/** Among more neighbours than this, a picture is not compared with each. */
const MOST_NEIGHBOURS = 500;
/** No text has letters that are narrower than this on average, as a share of their size. */
const LETTER_EMS = 0.33;
/** So little of a picture may be cut off without hiding anything. */
const SLACK_POINTS = 3;

/** The characters that come before something, with each break of a page counted as a page of them. */
type Progress = number;

interface Drawing extends Placement {
  element: Element;
  paragraph: Element;
  at: Progress;
  /** The width and the height, in points, beyond which it is cut off if it is in line. */
  room: number[];
  /** Whether it is in a table or a box. */
  isAside: boolean;
}

export class Covers {
  private readonly drawings = new Map<Element, Drawing>();
  /** Where each paragraph begins. */
  private readonly paragraphs = new Map<unknown, Progress>();
  /** For each paragraph outside tables and boxes, the least height in points of those before it. */
  private readonly tops = new Map<Element, number>();
  private depth = 0;
  /** Where the text has a colour behind it, which hides whatever is further behind. */
  private readonly shadings: Progress[] = [];
  /** Where there are paragraphs or tables that float. */
  private readonly frames: Progress[] = [];
  private readonly sections: Element[];
  private readonly hasColumns: boolean;
  /** The width in points of the text of the narrowest section. */
  private readonly width: number;
  private readonly widest: number;
  private progress: Progress = 0;

  /** Reads the body, or the notes. */
  constructor(
    root: Element,
    private readonly styles: Styles,
  ) {
    this.sections = root.find("w:sectPr");
    this.hasColumns = this.sections.some(
      (it) => Number(it.child("w:cols")?.attributes["w:num"]) > 1,
    );
    this.width = this.sections.map(widthOf).sort((one, other) => one - other)[0] ?? LINE_POINTS;
    this.widest = this.sections.reduce((most, it) => Math.max(most, widthOf(it)), 0);
    this.read(root, NOTHING, [Infinity, Infinity], false);
  }

  /** Those shapes of a drawing that are in full view. */
  inFullView(element: Element): Shape[] {
    const [drawing, shapes] = [this.drawings.get(element), shapesOf(element)];
    const isHidden = partsOf(element, "wp:docPr").some((it) => isOn(it.attributes.hidden));
    if (!drawing || isHidden || shapes.length > MOST_NEIGHBOURS) return [];
    if (this.isCutOff(drawing) || this.isUnderAnother(drawing)) return [];
    const boxes = shapes.map((it) => swept(boxOf(it), turnOf(it.element).degrees % 180 !== 0));
    return shapes.filter(
      (_, index) => !boxes.slice(index + 1).some((it) => mayOverlap(boxes[index], it)),
    );
  }

  private read(element: Element, paragraph: Element, room: number[], isAside: boolean) {
    const { name, attributes } = element;
    if (name === "w:del" || name === "w:moveFrom") return;
    if (name === "w:p") {
      paragraph = element;
      this.paragraphs.set(element, this.progress);
      if (!isAside) {
        this.tops.set(element, this.depth);
        this.depth += this.leastHeightOf(element);
      }
    }
    // The cells of a row lie side by side, and a box lies beside the text.
    if (!isAside) this.progress += advanceOf(element);
    if (name === "w:framePr" || name === "w:tblpPr") this.frames.push(this.progress);
    const colour =
      name === "w:shd" ? `${attributes["w:val"]} ${attributes["w:fill"]}` : attributes["w:val"];
    if (/^w:(shd|highlight)$/.test(name) && !/^(none|nil|clear auto)/.test(colour ?? ""))
      this.shadings.push(this.progress);
    const isDrawing = /^w:(drawing|pict|object)$/.test(name);
    let within = [room[0], Math.min(room[1], this.exactHeightOf(element))];
    if (isDrawing) {
      const placement = placementOf(element, paragraph);
      this.drawings.set(element, {
        ...placement,
        element,
        paragraph,
        at: this.progress,
        room,
        isAside,
      });
      within = placement.box.map((it) => it.size);
    }
    for (const child of element.children)
      this.read(child, paragraph, within, isAside || isDrawing || name === "w:tr");
  }

  /** The height in points to which a row, a frame or the lines of a paragraph are fixed. */
  private exactHeightOf(element: Element): number {
    const exact = ({ attributes }: Element = NOTHING, rule: string, height: string) =>
      attributes[rule] === "exact" ? Number(attributes[height]) / TWIPS_PER_POINT : Infinity;
    if (element.name === "w:tr")
      return exact(element.child("w:trPr")?.child("w:trHeight"), "w:hRule", "w:val");
    if (element.name !== "w:p") return Infinity;
    const layers = [element, ...this.styles.ofParagraph(element)].flatMap((it) => it.all("w:pPr"));
    const spacing = layers
      .flatMap((it) => it.all("w:spacing"))
      .find((it) => it.attributes["w:line"]);
    const frame = layers.flatMap((it) => it.all("w:framePr")).at(0);
    return Math.min(exact(spacing, "w:lineRule", "w:line"), exact(frame, "w:hRule", "w:h"));
  }

  private isCutOff({ layer, box, isTurned, room }: Drawing): boolean {
    if (layer === "in line" && box.some((it, axis) => it.size > room[axis] + SLACK_POINTS))
      return true;
    const overhangs = (section: Element) =>
      box.some(({ origin, start, size }, axis) => {
        const points = (name: string, attribute: string) =>
          Number(section.child(name)?.attributes[attribute]) / TWIPS_PER_POINT;
        const margin = origin === "page" ? 0 : points("w:pgMar", axis ? "w:top" : "w:left");
        // A paragraph may be anywhere below the margin.
        const first =
          typeof origin === "string" ? margin + start : Math.max(0, margin + start) || 0;
        return (
          first < -SLACK_POINTS ||
          (first || 0) + size > points("w:pgSz", axis ? "w:h" : "w:w") + SLACK_POINTS
        );
      });
    return !isTurned && this.sections.length > 0 && this.sections.every(overhangs);
  }

  private isUnderAnother(drawing: Drawing): boolean {
    const isNear = (at: Progress) => Math.abs(at - drawing.at) < PAGE_CHARS;
    if (drawing.layer === "behind the text" && this.shadings.some(isNear)) return true;
    if (drawing.layer !== "in line" && this.frames.some(isNear)) return true;
    const holds = ({ element }: Drawing) =>
      element.find(drawing.element.name).includes(drawing.element);
    return [...this.drawings.values()].some(
      (other) =>
        other !== drawing &&
        isNear(other.at) &&
        mayCover(other, drawing) &&
        !this.endsBefore(other, drawing) &&
        !this.endsBefore(drawing, other) &&
        !this.missesInLine(other, drawing) &&
        !holds(other),
    );
  }

  /** The least height in points that a paragraph takes. */
  private leastHeightOf(paragraph: Element): number {
    const holders = [paragraph.child("w:pPr") ?? NOTHING, ...paragraph.all("w:r")];
    const looks = holders.map((it) => this.styles.look(it.child("w:rPr"), { paragraph }));
    const isFramed = this.styles.settingsOf(paragraph, "w:framePr").length > 0;
    const mayVanish = holders[0].find("w:del", "w:moveFrom", "w:sectPr").length > 0;
    if (isFramed || mayVanish || looks.some((it) => it.isHidden)) return 0;
    const size = looks.reduce((least, it) => Math.min(least, it.points), Infinity);
    const chars = holders
      .flatMap((it) => it.all("w:t"))
      .reduce((sum, it) => sum + it.text.trim().length, 0);
    const lines = Math.max(
      1,
      Math.ceil((chars * size * LETTER_EMS) / Math.max(this.widest, LINE_POINTS)),
    );
    const spacing = this.styles
      .settingsOf(paragraph, "w:spacing")
      .find((it) => it.attributes["w:line"]);
    // Single spacing is written as 240.
    const share = Math.min(1, Number(spacing?.attributes["w:line"] ?? 240) / 240);
    const tallest = holders
      .flatMap((it) => it.all("w:drawing").filter((it) => it.child("wp:inline")))
      .reduce((most, it) => Math.max(most, placementOf(it, paragraph).box[1].size), 0);
    return (
      Math.min(lines * this.exactHeightOf(paragraph), share * Math.max(lines * size, tallest)) || 0
    );
  }

  /** Whether a floating drawing is surely clear of one that is in line. */
  private missesInLine(floating: Drawing, picture: Drawing): boolean {
    const { paragraph, element, layer, box } = picture;
    const setting = (name: string) => this.styles.settingsOf(paragraph, name);
    const isAdrift = [floating, picture].some(
      (it) => it.isTurned || it.isAside || this.styles.settingsOf(it.paragraph, "w:framePr").length,
    );
    if (layer !== "in line" || this.hasColumns || isAdrift) return false;
    const isBefore = this.paragraphs.get(paragraph)! < this.paragraphs.get(floating.paragraph)!;
    const drop = isBefore ? -1 : this.tops.get(paragraph)! - this.tops.get(floating.paragraph)!;
    const first = paragraph
      .find("w:r", "m:oMath")
      .flatMap((it) => it.children)
      .find((it) => it.name !== "w:rPr" && !it.child("wp:anchor"));
    const isAtMargin =
      first === element &&
      /^(left|start|both)$/.test(setting("w:jc")[0]?.attributes["w:val"] ?? "left") &&
      !this.styles.isLeftward(paragraph) &&
      !setting("w:numPr").length &&
      setting("w:ind").every((it) => Object.values(it.attributes).every((it) => it === "0"));
    return isClear(floating.box, { drop, end: isAtMargin ? box[0].size : NaN }, this.sections);
  }

  /** Whether one floating drawing ends above another, given the text between them, or to the left of it. */
  private endsBefore(first: Drawing, second: Drawing): boolean {
    if (this.hasColumns || [first, second].some((it) => it.isTurned || it.isAside)) return false;
    const [[left, top], [right, bottom]] = [first.box, second.box];
    // A drawing is measured from the top of its paragraph, wherever in that it is tied.
    const [from, to] = [top, bottom].map((it) => this.paragraphs.get(it.origin) ?? NaN);
    const drop = ((to - from) * PAGE_POINTS) / PAGE_CHARS;
    const areOpposite =
      left.side === "left" &&
      right.side === "right" &&
      left.origin === right.origin &&
      /^(column|margin|page)$/.test(`${left.origin}`);
    return (
      (drop > 0 && top.start + top.size <= drop + bottom.start) ||
      (areOpposite && left.size + right.size <= this.width)
    );
  }
}

/** The width in points of a section's text. */
function widthOf(section: Element): number {
  const margins = (section.child("w:pgMar") ?? NOTHING).attributes;
  const unused = ["w:left", "w:right", "w:gutter"].reduce(
    (sum, it) => sum + (Number(margins[it]) || 0),
    0,
  );
  return (
    (Number(section.child("w:pgSz")?.attributes["w:w"]) - unused) / TWIPS_PER_POINT || LINE_POINTS
  );
}

function advanceOf(element: Element): Progress {
  const { name, attributes, text } = element;
  const breaksPage =
    name === "w:lastRenderedPageBreak" ||
    (name === "w:br" && attributes["w:type"] === "page") ||
    (name === "w:pPr" && element.flag("w:pageBreakBefore"));
  if (breaksPage) return PAGE_CHARS;
  return name === "w:p" || name === "w:tr" ? LINE_CHARS : name === "w:t" ? text.length : 0;
}

/** Whether one drawing may lie on another that is on its page. */
function mayCover(upper: Drawing, lower: Drawing): boolean {
  if (lower.layer === "in line") return upper.layer === "over the text";
  if (upper.layer === "in line") return lower.layer === "behind the text";
  // The two languages agree only that what is behind the text has a height below nothing.
  const isComparable = upper.element.name === lower.element.name || upper.height < 0;
  const isBeneath = isComparable && upper.height < lower.height && lower.height >= 0;
  return (
    !isBeneath && mayOverlap(swept(upper.box, upper.isTurned), swept(lower.box, lower.isTurned))
  );
}

/** All that a box may reach, if it is turned about its middle. */
function swept(box: Box, isTurned: boolean): Box {
  const size = Math.hypot(box[0].size, box[1].size);
  return isTurned
    ? (box.map((it) => ({ ...it, start: it.start - (size - it.size) / 2, size })) as Box)
    : box;
}
