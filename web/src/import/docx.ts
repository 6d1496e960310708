// Formatted text from a Word document, by way of Mammoth's HTML, with a list of what was left out.

import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import mammoth from "mammoth";
import type { RichText } from "../format/formatting";
import { type Label, Labeller } from "./docx-numbering";
import { fromHtml } from "./html";

/** The most that is unpacked. The text of a book is a tenth of this. */
const MOST_BYTES = 64 << 20;
const MOST_PICTURES = 100;
const BODY = "word/document.xml";

const STYLE_MAP = [
  "u => u",
  "p[style-name='Title'] => h1:fresh",
  "p[style-name='Subtitle'] => h2:fresh",
  ...["Quote", "Intense Quote", "Quotations", "Block Text"].map(
    (name) => `p[style-name='${name}'] => blockquote:fresh`,
  ),
];
/** What a document here cannot hold, and how to tell that the body of a Word file has it. */
const LEFT_OUT: [what: string, sign: RegExp][] = [
  ["charts, shapes and embedded objects", /<(c:chart|wps:wsp|dgm:relIds|w:object)\b/],
  ["comments", /<w:commentReference\b/],
  ["tracked changes, which were all taken as accepted", /<w:(ins|del|moveTo|moveFrom) /],
  ["headers and footers", /<w:(header|footer)Reference\b/],
  ["equations", /<m:oMath\b/],
  ["the merging of cells", /<w:(gridSpan|vMerge)\b/],
  ["fonts, colours and alignment", /<w:(rFonts|color|highlight|jc) /],
];

export interface Embedded {
  bytes: Uint8Array<ArrayBuffer>;
  extension: string;
}

interface Read extends RichText {
  /** The text shows each of these as if its index were the id of an exhibit. */
  pictures: Embedded[];
  cautions: string[];
}

export async function fromDocx(bytes: Uint8Array): Promise<Read> {
  const { "word/numbering.xml": numbering, ...parts } = unpack(bytes);
  const [body, styles, lists] = [parts[BODY], parts["word/styles.xml"], numbering].map((part) =>
    part ? strFromU8(part) : "",
  );
  // Mammoth is given no lists. It passes each label through as text, which is then marked as Word would.
  const [labeller, labels, sign] = [
    new Labeller(lists, styles),
    [] as Label[],
    crypto.randomUUID(),
  ];
  const labelled = withLabels(body, (properties) => {
    const label = labeller.next(properties);
    return label ? `<w:r><w:t>${sign}:${labels.push(label) - 1};</w:t></w:r>` : "";
  });
  const packed = zipSync(body ? { ...parts, [BODY]: strToU8(labelled) } : parts, { level: 0 });
  const pictures: Embedded[] = [];
  const convertImage = mammoth.images.imgElement(async (image) => {
    const extension = /^image\/(png|jpeg|gif)$/.exec(image.contentType)?.[1];
    const read =
      extension &&
      pictures.length < MOST_PICTURES &&
      (await image.readAsArrayBuffer().catch(() => null));
    if (!read) return { src: "" };
    return { src: `exhibit:${pictures.push({ bytes: new Uint8Array(read), extension }) - 1}` };
  });
  const { value } = await mammoth.convertToHtml(
    { arrayBuffer: packed.slice().buffer, buffer: packed as Buffer },
    { styleMap: STYLE_MAP, includeEmbeddedStyleMap: false, convertImage },
  );
  const html = value
    .replace(new RegExp(`${sign}:(\\d+);`, "g"), (_, index) => labelAsHtml(labels[index]))
    // Every space is the author's, except those that part a footnote's text from its numbers.
    .replace(/(?<=<li id="\w+note-\d+"><p>)\s| (?=<a href="#\w+note-ref-)/g, "");
  const {
    text,
    spans,
    pictures: unplaced,
  } = fromHtml(`<div style="white-space: pre-wrap">${html}</div>`);
  const leftOut = LEFT_OUT.filter(([, sign]) => sign.test(body)).map(([what]) => what);
  if (unplaced) leftOut.push("pictures in tables, in footnotes, or of unusual kinds");
  return {
    text,
    spans,
    pictures,
    cautions: leftOut.length ? [`Left out: ${leftOut.join("; ")}.`] : [],
  };
}

/** Puts what `label` returns after the properties of each paragraph that a tracked change has not deleted. */
function withLabels(body: string, label: (properties: string) => string): string {
  const cut = (part: string, opening: string) =>
    part.includes(opening) ? part.lastIndexOf(opening) : part.length;
  const present = body
    .split("</w:pPrChange>")
    .map((part) => part.slice(0, cut(part, "<w:pPrChange ")));
  const parts = present.join("").split("</w:pPr>");
  const labelled = parts.slice(0, -1).map((part) => {
    const properties = part.slice(cut(part, "<w:pPr>"));
    return `${part}</w:pPr>${properties.includes("<w:del ") ? "" : label(properties)}`;
  });
  return labelled.join("") + parts.at(-1);
}

function labelAsHtml({ depth, text }: Label): string {
  const escaped = text.replace(/[&<]/g, (char) => `&#${char.charCodeAt(0)};`);
  return `<span style="mso-list: l0 level${depth + 1}; mso-list: Ignore">${escaped}</span>`;
}

/** Only the XML and the pictures, and no more of it than each part declares, so that no file can fill the memory. */
function unpack(bytes: Uint8Array): Record<string, Uint8Array> {
  let total = 0;
  return unzipSync(bytes, {
    filter({ name, originalSize }) {
      if (!/\.(xml|rels|png|jpe?g|gif)$/.test(name)) return false;
      if ((total += originalSize) > MOST_BYTES) throw new RangeError("It is too large.");
      return true;
    },
  });
}
