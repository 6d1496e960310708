// Formatted text from a Word document, by way of Mammoth's HTML, with a list of what was left out.

import { strFromU8, unzipSync, zipSync } from "fflate";
import mammoth from "mammoth";
import type { RichText } from "../format/formatting";
import { fromHtml } from "./html";

/** The most XML that is unpacked. A book is a tenth of this. */
const MOST_BYTES = 64 << 20;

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
  ["pictures and drawings", /<w:(drawing|pict|object)\b/],
  ["comments", /<w:commentReference\b/],
  ["tracked changes, which were all taken as accepted", /<w:(ins|del|moveTo|moveFrom) /],
  ["headers and footers", /<w:(header|footer)Reference\b/],
  ["equations", /<m:oMath\b/],
  ["the merging of cells", /<w:(gridSpan|vMerge)\b/],
  ["fonts, colours and alignment", /<w:(rFonts|color|highlight|jc) /],
];

export async function fromDocx(bytes: Uint8Array): Promise<RichText & { cautions: string[] }> {
  const parts = unpack(bytes);
  const packed = zipSync(parts, { level: 0 });
  const { value } = await mammoth.convertToHtml(
    { arrayBuffer: packed.slice().buffer, buffer: packed as Buffer },
    {
      styleMap: STYLE_MAP,
      includeEmbeddedStyleMap: false,
      convertImage: mammoth.images.imgElement(async () => ({ src: "" })),
    },
  );
  // Every space is the author's, except those that part a footnote's text from its numbers.
  const html = value.replace(/(?<=<li id="\w+note-\d+"><p>)\s| (?=<a href="#\w+note-ref-)/g, "");
  const { text, spans } = fromHtml(`<div style="white-space: pre-wrap">${html}</div>`);
  const body = strFromU8(parts["word/document.xml"] ?? new Uint8Array());
  const leftOut = LEFT_OUT.filter(([, sign]) => sign.test(body)).map(([what]) => what);
  const cautions = leftOut.length ? [`Left out: ${leftOut.join("; ")}.`] : [];
  if (
    value.includes("<ol>") &&
    /<w:numPr>/.test(body + strFromU8(parts["word/styles.xml"] ?? new Uint8Array()))
  )
    cautions.push("Its lists were numbered afresh, so check any numbers that are cited.");
  return { text, spans, cautions };
}

/** Only the XML, and no more of it than each part declares, so that no file can fill the memory. */
function unpack(bytes: Uint8Array): Record<string, Uint8Array> {
  let total = 0;
  return unzipSync(bytes, {
    filter({ name, originalSize }) {
      if (!/\.(xml|rels)$/.test(name)) return false;
      if ((total += originalSize) > MOST_BYTES) throw new RangeError("It is too large.");
      return true;
    },
  });
}
