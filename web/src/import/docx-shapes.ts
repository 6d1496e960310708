// Where a drawing and its parts lie. Word has two languages for that: DrawingML, and the older VML.

import { type Element, NOTHING } from "./docx-xml";

/** How far something reaches along one axis. A number that the file does not give is NaN. */
export interface Reach {
  /** What `start` is measured from. Two reaches can be compared only if this is the same. */
  origin: unknown;
  start: number;
  size: number;
  /** The side of `origin` against which it is set, if that is given in place of a start. */
  side?: string;
}

/** Across, and down. */
export type Box = [Reach, Reach];

/** A picture, a text box or any other part of a drawing. */
export interface Shape {
  element: Element;
  /** The groups that it is in, the innermost first. */
  groups: Element[];
  /** The element that names its picture's file, if it has one. */
  image?: Element;
}

/** How a whole drawing is set on the page. Its box is in points. */
export interface Placement {
  layer: "behind the text" | "in line" | "beside the text" | "over the text";
  /** Of two that float, the higher is in front. */
  height: number;
  box: Box;
  isTurned: boolean;
}

export const EMUS_PER_POINT = 12700;
const POINTS: Record<string, number> = {
  pt: 1,
  in: 72,
  cm: 72 / 2.54,
  mm: 7.2 / 2.54,
  pc: 12,
  px: 0.75,
};
const GROUP = /^v:group$|:(wgp|grpSp|wpc|lockedCanvas)$/;
const SHAPE =
  /^v:(shape|rect|roundrect|oval|line|polyline|curve|arc|image)$|:(pic|wsp|sp|cxnSp|contentPart|graphicFrame)$/;

/** The outermost elements of a drawing with one of some names, but for those in its text boxes. */
export function partsOf(drawing: Element, ...names: string[]): Element[] {
  return drawing.find("w:txbxContent", ...names).filter((it) => it.name !== "w:txbxContent");
}

/** The parts of a drawing, from the back to the front. */
export function shapesOf({ children }: Element, groups: Element[] = []): Shape[] {
  const depth = (it: Element) => Number(styleOf(it)["z-index"]) || 0;
  return children
    .filter((it) => it.name !== "w:txbxContent")
    .sort((one, other) => depth(one) - depth(other))
    .flatMap((element) =>
      SHAPE.test(element.name)
        ? [{ element, groups, image: partsOf(element, "a:blip", "v:imagedata").at(0) }]
        : shapesOf(element, GROUP.test(element.name) ? [element, ...groups] : groups),
    );
}

/** The properties in the `style` of a VML element. */
export function styleOf({ attributes }: Element): Record<string, string | undefined> {
  const properties = (attributes.style ?? "").toLowerCase().split(";");
  return Object.fromEntries(properties.map((it) => it.split(":").map((part) => part.trim())));
}

/** The element that holds the outline, the effects and the place of a DrawingML shape or group. */
export function propertiesOf({ children }: Element): Element {
  return children.find((it) => /:(spPr|grpSpPr)$/.test(it.name)) ?? NOTHING;
}

/** A number in VML, which may be in 65,536ths or per cent. */
export function vmlNumber(written = ""): number {
  return (
    (parseFloat(written) || 0) / (/fd?$/.test(written) ? 65536 : written.endsWith("%") ? 100 : 1)
  );
}

/** A length in VML, in points. One with no unit is taken as it is. */
export function vmlLength(written = ""): number {
  return parseFloat(written) * (POINTS[written.slice(-2)] ?? 1);
}

export const isOn = (written = ""): boolean => /^(1|t|true|on)$/.test(written);

/** How a shape or a group is mirrored, and then turned clockwise. */
export function turnOf(element: Element): { degrees: number; flips: [boolean, boolean] } {
  const { rotation, flip = "" } = styleOf(element);
  const { rot, flipH, flipV } = (propertiesOf(element).child("a:xfrm") ?? NOTHING).attributes;
  return {
    degrees: (Number(rot) / 60000 || vmlNumber(rotation)) % 360,
    flips: [isOn(flipH) || flip.includes("x"), isOn(flipV) || flip.includes("y")],
  };
}

/** Where a shape lies in its group, before it is turned. */
export function boxOf({ element, groups: [origin] }: Shape): Box {
  const [style, transform] = [styleOf(element), propertiesOf(element).child("a:xfrm")];
  const reach = (axis: string, side: string, length: string): Reach =>
    transform
      ? {
          origin,
          start: Number(transform.child("a:off")?.attributes[axis]) / EMUS_PER_POINT,
          size: Number(transform.child("a:ext")?.attributes[`c${axis}`]) / EMUS_PER_POINT,
        }
      : {
          origin,
          start: (vmlLength(style[side]) || 0) + (vmlLength(style[`margin-${side}`]) || 0),
          size: vmlLength(style[length]),
        };
  return [reach("x", "left", "width"), reach("y", "top", "height")];
}

/** Whether two boxes overlap, or cannot be shown not to. */
export function mayOverlap(one: Box, other: Box): boolean {
  const isBefore = (first: Reach, second: Reach) =>
    first.origin === second.origin && first.start + first.size <= second.start + 0.01;
  return !one.some((it, axis) => isBefore(it, other[axis]) || isBefore(other[axis], it));
}

/** How a drawing that is tied to a `paragraph` is set. */
export function placementOf(drawing: Element, paragraph: Element): Placement {
  const holder = drawing.child("wp:anchor") ?? drawing.child("wp:inline");
  const placement = holder ? drawingMlPlacement(holder) : vmlPlacement(drawing);
  for (const reach of placement.box) {
    if (reach.origin === "paragraph") reach.origin = paragraph;
    else if (/^(line|char)/.test(`${reach.origin}`)) reach.start = NaN;
  }
  const isTurned = (it: Shape) => turnOf(it.groups.at(-1) ?? it.element).degrees % 180 !== 0;
  return { ...placement, isTurned: shapesOf(drawing).some(isTurned) };
}

function drawingMlPlacement(holder: Element): Omit<Placement, "isTurned"> {
  const reach = (name: string, length: string): Reach => ({
    origin: holder.child(name)?.attributes.relativeFrom,
    start: Number(holder.child(name)?.child("wp:posOffset")?.text) / EMUS_PER_POINT,
    size: Number(holder.child("wp:extent")?.attributes[length]) / EMUS_PER_POINT,
    side: holder.child(name)?.child("wp:align")?.text,
  });
  const { behindDoc, relativeHeight } = holder.attributes;
  const wraps = holder.children.some((it) => /^wp:wrap(?!None)/.test(it.name));
  return {
    layer: holder.name === "wp:inline" ? "in line" : floatingLayer(isOn(behindDoc), wraps),
    height: Number(relativeHeight) - (isOn(behindDoc) ? 2 ** 32 : 0),
    box: [reach("wp:positionH", "cx"), reach("wp:positionV", "cy")],
  };
}

function vmlPlacement(drawing: Element): Omit<Placement, "isTurned"> {
  const all = drawing.children.filter(({ name }) => GROUP.test(name) || SHAPE.test(name));
  const floating = all.findLast((it) => styleOf(it).position === "absolute");
  const element = floating ?? all[0] ?? NOTHING;
  const [style, box] = [styleOf(element), boxOf({ element, groups: [] })];
  for (const [index, [axis, usual]] of [
    ["horizontal", "column"],
    ["vertical", "paragraph"],
  ].entries()) {
    box[index].origin = (style[`mso-position-${axis}-relative`] ?? "text").replace("text", usual);
    const isAligned = (style[`mso-position-${axis}`] ?? "absolute") !== "absolute";
    if (isAligned || all.length > 1) box[index].start = NaN;
  }
  const wrap = element.children.find((it) => it.name.endsWith(":wrap"))?.attributes.type ?? "none";
  const height = Number(style["z-index"]);
  return { layer: floating ? floatingLayer(height < 0, wrap !== "none") : "in line", height, box };
}

function floatingLayer(isBehind: boolean, wraps: boolean): Placement["layer"] {
  return wraps ? "beside the text" : isBehind ? "behind the text" : "over the text";
}
