// Pictures and shapes for small Word files, in DrawingML and in VML.

import { strToU8, zipSync } from "fflate";
import { NAMESPACES } from "./word";

const emus = (points: number): number => points * 12700;
const size = (width: number): string => `cx="${emus(width)}" cy="${emus(100)}"`;
const place = (left: number, width: number, turn = ""): string =>
  `<a:xfrm ${turn}><a:off x="${emus(left)}" y="0"/><a:ext ${size(width)}/></a:xfrm>`;

/** The file's picture, 100 points square. */
export const photo = ({ effect = "", fill = "", turn = "", look = "" } = {}): string =>
  `<pic:pic><pic:blipFill><a:blip r:embed="p">${effect}</a:blip>${fill}</pic:blipFill>` +
  `<pic:spPr>${place(0, 100, turn)}${look}</pic:spPr></pic:pic>`;
export const box = (left: number): string =>
  `<wps:wsp><wps:spPr>${place(left, 40)}</wps:spPr></wps:wsp>`;
export const group = (content: string): string => `<wpg:wgp>${content}</wpg:wgp>`;
export const inLine = (content: string): string =>
  `<w:r><w:drawing><wp:inline><wp:extent ${size(100)}/>${content}</wp:inline></w:drawing></w:r>`;
export const floating = (
  content: string,
  { left = 0, height = 1, wrap = "None", behind = 0 } = {},
): string =>
  `<w:r><w:drawing><wp:anchor behindDoc="${behind}" relativeHeight="${height}">` +
  `<wp:positionH relativeFrom="page"><wp:posOffset>${emus(left)}</wp:posOffset></wp:positionH>` +
  `<wp:extent ${size(100)}/><wp:wrap${wrap}/>${content}</wp:anchor></w:drawing></w:r>`;
export const vml = (content: string): string => `<w:r><w:pict>${content}</w:pict></w:r>`;
export const vmlPhoto = (attributes = "", style = ""): string =>
  `<v:shape type="#_x0000_t75" style="width:100pt;height:100pt;${style}"><v:imagedata r:id="p" ${attributes}/></v:shape>`;

/** A Word file that holds one PNG. */
export function withPicture(body: string, png: Uint8Array, separator = "/"): Uint8Array {
  const files = Object.entries({
    "word/document.xml": strToU8(`<w:document ${NAMESPACES}><w:body>${body}</w:body></w:document>`),
    "word/_rels/document.xml.rels": strToU8(
      '<Relationships><Relationship Id="p" Target="media/1.png"/></Relationships>',
    ),
    "word/media/1.png": png,
  });
  return zipSync(
    Object.fromEntries(files.map(([name, it]) => [name.replaceAll("/", separator), it])),
    { level: 0 },
  );
}
