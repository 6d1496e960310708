// Cropping and turning a picture for good, so that its file holds only what was in sight.

import { WIDEST_PICTURE } from "../format/styles";

/** How a picture is shown: cropped, then mirrored, then turned. */
export interface Framing {
  /** The fractions that are cut off its left, top, right and bottom. */
  crop: number[];
  /** From left to right, and from top to bottom. */
  flips: [boolean, boolean];
  /** Clockwise. */
  degrees: number;
  /** The width over the height at which the cropped picture is shown, or NaN if that is unknown. */
  aspect: number;
  /** The width at which it is shown before it is turned, or NaN if that is unknown. */
  widthPoints: number;
}

export interface Embedded {
  bytes: Uint8Array<ArrayBuffer>;
  extension: string;
  framing: Framing;
}

/** A picture that is stretched by less than this factor looks the same. */
const NOTICEABLE_STRETCH = 1.1;
const PIXELS_PER_POINT = 4 / 3;
const JPEG_QUALITY = 0.95;

/** How wide a picture stands once it is turned, in pixels of CSS, if that is known. */
export function shownWidth({ widthPoints, aspect, degrees }: Framing): number | undefined {
  const angle = (degrees * Math.PI) / 180;
  const points = widthPoints * (Math.abs(Math.cos(angle)) + Math.abs(Math.sin(angle)) / aspect);
  return Math.min(WIDEST_PICTURE, Math.round(points * PIXELS_PER_POINT)) || undefined;
}

/** A picture's file as it is framed. One that is shown whole and upright keeps its bytes. */
export async function framed({
  bytes,
  extension,
  framing,
}: Embedded): Promise<{ content: Blob; wasStretched: boolean }> {
  const { crop, flips, degrees, aspect } = framing;
  const original = new Blob([bytes], { type: `image/${extension}` });
  if (!degrees && !flips.includes(true) && !crop.some((it) => it > 0)) {
    const whole = await createImageBitmap(original).catch(() => undefined);
    return {
      content: original,
      wasStretched: !!whole && differ(aspect, whole.width / whole.height),
    };
  }
  const whole = await createImageBitmap(withoutExif(bytes));
  const sizes = [whole.width, whole.height];
  // Word keeps a crop to five places, so a hundredth of a pixel is only its rounding.
  const [left, top, right, bottom] = crop.map((it, side) => Math.ceil(it * sizes[side % 2] - 0.01));
  const [width, height] = [whole.width - left - right, whole.height - top - bottom];
  if (width < 1 || height < 1) throw new RangeError("Nothing of the picture is shown.");
  // Cutting it out first keeps the turn from blending in what lay beyond the edge.
  const part = await createImageBitmap(whole, left, top, width, height);
  const angle = (degrees * Math.PI) / 180;
  const [cos, sin] = [Math.abs(Math.cos(angle)), Math.abs(Math.sin(angle))];
  const canvas = new OffscreenCanvas(
    Math.round(width * cos + height * sin),
    Math.round(width * sin + height * cos),
  );
  const context = canvas.getContext("2d")!;
  context.translate(canvas.width / 2, canvas.height / 2);
  context.rotate(angle);
  context.scale(flips[0] ? -1 : 1, flips[1] ? -1 : 1);
  context.drawImage(part, -width / 2, -height / 2);
  // Only a PNG can leave the corners of a slanting picture clear.
  const type = extension === "jpeg" && degrees % 90 === 0 ? "image/jpeg" : "image/png";
  const content = await canvas.convertToBlob({ type, quality: JPEG_QUALITY });
  return { content, wasStretched: differ(aspect, width / height) };
}

function differ(one: number, other: number): boolean {
  return Math.max(one / other, other / one) > NOTICEABLE_STRETCH;
}

/** Word frames a JPEG's pixels as they are stored, where a browser would first turn them as its Exif says. */
function withoutExif(bytes: Uint8Array<ArrayBuffer>): Blob {
  const [START, EXIF, SCAN] = [0xd8, 0xe1, 0xda];
  const kept = [bytes.subarray(0, 2)];
  let at = 2;
  while (bytes[1] === START && bytes[at] === 0xff && bytes[at + 1] !== SCAN) {
    const end = at + 2 + ((bytes[at + 2] << 8) | bytes[at + 3]);
    if (bytes[at + 1] !== EXIF) kept.push(bytes.subarray(at, end));
    at = end;
  }
  return new Blob([...kept, bytes.subarray(at)]);
}
