// Pictures in a Word document.

import type { Picture } from "../exhibits/pictures";

const DRAWING = "http://schemas.openxmlformats.org/drawingml/2006";
/** Word measures drawings in EMUs. */
const EMUS_PER_PIXEL = 9525;
const [WIDEST_PIXELS, TALLEST_PIXELS] = [600, 800];

/** An entry of Exif, in either order of bytes, by which a picture is to be turned or mirrored. */
const EXIF_TURN = /\x01\x12\0\x03\0\0\0\x01\0[\x02-\x08]|\x12\x01\x03\0\x01\0\0\0[\x02-\x08]\0/;
const JPEG_QUALITY = 0.95;

export const PICTURE_TYPES = ["png", "jpeg", "gif"];

export interface WordPicture {
  bytes: Uint8Array;
  /** One of `PICTURE_TYPES`. */
  type: string;
  width: number;
  height: number;
}

/** The picture as it is if Word would show that as a browser does, and otherwise drawn afresh. */
export async function forWord({ content, width, height }: Picture): Promise<WordPicture> {
  const isTurned = EXIF_TURN.test(new TextDecoder("latin1").decode(await content.arrayBuffer()));
  if (isTurned || !PICTURE_TYPES.includes(content.type.slice("image/".length))) {
    const canvas = new OffscreenCanvas(width, height);
    canvas.getContext("2d")!.drawImage(await createImageBitmap(content), 0, 0);
    const type = content.type === "image/jpeg" ? content.type : "image/png";
    content = await canvas.convertToBlob({ type, quality: JPEG_QUALITY });
  }
  const bytes = new Uint8Array(await content.arrayBuffer());
  return { bytes, type: content.type.slice("image/".length), width, height };
}

/** A run that shows a picture at some width or its own, made smaller if it would not fit the page. Each needs its own number. */
export function drawing(
  picture: WordPicture,
  wanted: number | undefined,
  relation: string,
  number: number,
): string {
  const height = (picture.height * (wanted ?? picture.width)) / picture.width;
  const width = wanted ?? picture.width;
  const scale = EMUS_PER_PIXEL * Math.min(1, WIDEST_PIXELS / width, TALLEST_PIXELS / height);
  const extent = `cx="${Math.round(width * scale)}" cy="${Math.round(height * scale)}"`;
  const name = `id="${number}" name="Picture ${number}"`;
  return (
    `<w:r><w:drawing><wp:inline xmlns:wp="${DRAWING}/wordprocessingDrawing"><wp:extent ${extent}/><wp:docPr ${name}/>` +
    `<a:graphic xmlns:a="${DRAWING}/main"><a:graphicData uri="${DRAWING}/picture"><pic:pic xmlns:pic="${DRAWING}/picture">` +
    `<pic:nvPicPr><pic:cNvPr ${name}/><pic:cNvPicPr/></pic:nvPicPr>` +
    `<pic:blipFill><a:blip r:embed="${relation}"/><a:stretch><a:fillRect/></a:stretch></pic:blipFill>` +
    `<pic:spPr><a:xfrm><a:off x="0" y="0"/><a:ext ${extent}/></a:xfrm><a:prstGeom prst="rect"/></pic:spPr>` +
    `</pic:pic></a:graphicData></a:graphic></wp:inline></w:drawing></w:r>`
  );
}
