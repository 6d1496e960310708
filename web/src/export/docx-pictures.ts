// Pictures in a Word document.

import type { Picture } from "../exhibits/pictures";

const DRAWING = "http://schemas.openxmlformats.org/drawingml/2006";
/** Word measures drawings in EMUs. */
const EMUS_PER_PIXEL = 9525;
const [WIDEST_PIXELS, TALLEST_PIXELS] = [600, 800];

export const PICTURE_TYPES = ["png", "jpeg", "gif"];

export interface WordPicture {
  bytes: Uint8Array;
  /** One of `PICTURE_TYPES`. */
  type: string;
  width: number;
  height: number;
}

/** The picture as it is if Word can read that, and otherwise as a PNG. */
export async function forWord({ content, width, height }: Picture): Promise<WordPicture> {
  if (!PICTURE_TYPES.includes(content.type.slice("image/".length))) {
    const canvas = new OffscreenCanvas(width, height);
    canvas.getContext("2d")!.drawImage(await createImageBitmap(content), 0, 0);
    content = await canvas.convertToBlob();
  }
  const bytes = new Uint8Array(await content.arrayBuffer());
  return { bytes, type: content.type.slice("image/".length), width, height };
}

/** A run that shows a picture, made smaller if it would not fit the page. Each needs its own number. */
export function drawing({ width, height }: WordPicture, relation: string, number: number): string {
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
