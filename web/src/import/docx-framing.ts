// How Word crops and turns a picture. Only what is known to hide nothing else is accepted.

import {
  boxOf,
  EMUS_PER_POINT,
  isOn,
  propertiesOf,
  type Shape,
  styleOf,
  turnOf,
  vmlLength,
  vmlNumber,
} from "./docx-shapes";
import { type Element, NOTHING } from "./docx-xml";
import type { Framing } from "./framing";

/** Half of a border lies on its picture, and a wider one than this could cover a line of writing. */
const WIDEST_BORDER_POINTS = 8;
/** A picture that is narrower than this cannot be made out. */
const SMALLEST_POINTS = 2;
/** What a picture's properties and its fill may hold, since none of it is drawn on the picture. */
const HARMLESS =
  /^a:(xfrm|prstGeom|noFill|solidFill|ln|extLst|effectLst|outerShdw|glow|reflection|blip|srcRect|stretch)$/;
const HARMLESS_IN_VML = /^(r:|xmlns|crop|o:(title|href|relid|detectmouseclick)$|src$|id$)/;

/** How a shape shows its picture, or nothing if it may hide some of it in a way that cannot be copied. */
export function framingOf(shape: Shape): Framing | undefined {
  const { element, groups, image = NOTHING } = shape;
  const [width, height] = boxOf(shape).map((it) => it.size);
  const isTurned = (group: Element) => turnOf(group).degrees || turnOf(group).flips.includes(true);
  // The units inside a group are its own.
  const isTiny = !groups.length && Math.min(width, height) < SMALLEST_POINTS;
  if (isTiny || groups.some(isTurned) || [element, ...groups].some(isHidden)) return;
  const crop = image.name === "a:blip" ? drawingMlCrop(element, image) : vmlCrop(element, image);
  if (!crop || crop[0] + crop[2] >= 1 || crop[1] + crop[3] >= 1) return;
  // A crop below nothing is a margin, which is not kept.
  const aspect = groups.length || crop.some((it) => it < 0) ? NaN : width / height;
  return {
    ...turnOf(element),
    crop: crop.map((it) => Math.max(0, it)),
    aspect,
    widthPoints: width,
  };
}

function isHidden(element: Element): boolean {
  const described = element.children.flatMap((it) =>
    /:nv\w+Pr$/.test(it.name) ? it.children : it,
  );
  const { visibility, display } = styleOf(element);
  return (
    visibility === "hidden" ||
    display === "none" ||
    described.some((it) => isOn(it.attributes.hidden))
  );
}

function drawingMlCrop(element: Element, image: Element): number[] | undefined {
  const fill = element.children.find((it) => it.name.endsWith(":blipFill"));
  const properties = propertiesOf(element);
  const holders = [fill, image, properties, properties.child("a:effectLst")];
  const isPlain =
    holders.every((it) =>
      (it ?? NOTHING).children.every((it) => HARMLESS.test(it.name) || isIdle(it)),
    ) &&
    (properties.child("a:prstGeom")?.attributes.prst ?? "rect") === "rect" &&
    !(Number(properties.child("a:ln")?.attributes.w) > WIDEST_BORDER_POINTS * EMUS_PER_POINT);
  if (!fill || !isPlain) return;
  const source = insetsOf(fill.child("a:srcRect"));
  const target = insetsOf(fill.child("a:stretch")?.child("a:fillRect"));
  // What is left of the source is stretched over the target, and cut off where that overhangs the shape.
  const left = (insets: number[], side: number) => 1 - insets[side] - insets[(side + 2) % 4];
  return source.map(
    (inset, side) => inset + (Math.max(0, -target[side]) * left(source, side)) / left(target, side),
  );
}

/** Whether it is an effect that is set to change nothing, as some programs write on every picture. */
function isIdle({ name, attributes }: Element): boolean {
  if (name === "a:alphaModFix") return fraction(attributes.amt ?? "100%") === 1;
  return name === "a:lum" && !fraction(attributes.bright) && !fraction(attributes.contrast);
}

function insetsOf({ attributes }: Element = NOTHING): number[] {
  return ["l", "t", "r", "b"].map((side) => fraction(attributes[side]));
}

function fraction(written = ""): number {
  return (parseFloat(written) || 0) / (written.endsWith("%") ? 100 : 100_000);
}

function vmlCrop(element: Element, { attributes }: Element): number[] | undefined {
  const { type = "_t75", path, strokeweight } = element.attributes;
  const isPlain =
    /^v:(shape|rect|image)$/.test(element.name) &&
    /_t?75$/.test(type) &&
    !(path ?? element.child("v:path")?.attributes.v ?? styleOf(element).clip) &&
    !(vmlLength(strokeweight) > WIDEST_BORDER_POINTS) &&
    !element.find("w:txbxContent", "v:textpath", "o:extrusion", "o:skew").length &&
    Object.keys(attributes).every((it) => HARMLESS_IN_VML.test(it));
  const sides = ["left", "top", "right", "bottom"];
  return isPlain ? sides.map((side) => vmlNumber(attributes[`crop${side}`])) : undefined;
}
