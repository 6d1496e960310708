// A Word document: a zip of the few XML parts that Word requires.

import { strToU8, zipSync } from "fflate";
import type { Style } from "../text/markdown";
import type { Paragraph, Run } from "./paragraphs";

const SCHEMAS = "http://schemas.openxmlformats.org";
const WORD = `xmlns:w="${SCHEMAS}/wordprocessingml/2006/main"`;
const WORD_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml";
const INDENT_TWIPS = 400;
const HEADING_HALF_POINTS = [40, 32, 28, 24, 24, 24];

/** In the order that the schema demands. */
const RUN_PROPERTIES: [Style, string][] = [
  ["code", '<w:rFonts w:ascii="Courier New" w:hAnsi="Courier New"/>'],
  ["strong", "<w:b/>"],
  ["em", "<w:i/>"],
  ["s", "<w:strike/>"],
];

export function toDocx(paragraphs: Paragraph[]): Uint8Array<ArrayBuffer> {
  const parts = {
    "[Content_Types].xml":
      `<Types xmlns="${SCHEMAS}/package/2006/content-types">` +
      `<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
      `<Override PartName="/word/document.xml" ContentType="${WORD_TYPE}.document.main+xml"/>` +
      `<Override PartName="/word/styles.xml" ContentType="${WORD_TYPE}.styles+xml"/></Types>`,
    "_rels/.rels": relationship("officeDocument", "word/document.xml"),
    "word/_rels/document.xml.rels": relationship("styles", "styles.xml"),
    "word/styles.xml": `<w:styles ${WORD}>${styles()}</w:styles>`,
    "word/document.xml": `<w:document ${WORD}><w:body>${paragraphs.map(paragraph).join("")}</w:body></w:document>`,
  };
  const declaration = '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>';
  const files = Object.entries(parts).map(([name, xml]) => [name, strToU8(declaration + xml)]);
  return new Uint8Array(zipSync(Object.fromEntries(files)));
}

function relationship(type: string, target: string): string {
  return (
    `<Relationships xmlns="${SCHEMAS}/package/2006/relationships"><Relationship Id="rId1" ` +
    `Type="${SCHEMAS}/officeDocument/2006/relationships/${type}" Target="${target}"/></Relationships>`
  );
}

function styles(): string {
  const headings = HEADING_HALF_POINTS.map(
    (size, index) =>
      `<w:style w:type="paragraph" w:styleId="Heading${index + 1}"><w:name w:val="heading ${index + 1}"/>` +
      `<w:pPr><w:keepNext/><w:spacing w:before="240" w:after="120"/><w:outlineLvl w:val="${index}"/></w:pPr>` +
      `<w:rPr><w:b/><w:sz w:val="${size}"/></w:rPr></w:style>`,
  );
  const defaults =
    '<w:docDefaults><w:rPrDefault><w:rPr><w:rFonts w:ascii="Georgia" w:hAnsi="Georgia"/><w:sz w:val="22"/></w:rPr></w:rPrDefault>' +
    '<w:pPrDefault><w:pPr><w:spacing w:after="0"/></w:pPr></w:pPrDefault></w:docDefaults>';
  return defaults + headings.join("");
}

function paragraph({ level, isQuoted, runs }: Paragraph): string {
  const properties = [
    level > 0 && `<w:pStyle w:val="Heading${level}"/>`,
    isQuoted && `<w:ind w:left="${INDENT_TWIPS}"/>`,
  ];
  return `<w:p><w:pPr>${properties.filter(Boolean).join("")}</w:pPr>${runs.map(run).join("")}</w:p>`;
}

function run({ text, styles }: Run): string {
  const properties = RUN_PROPERTIES.map(([style, xml]) => (styles.includes(style) ? xml : ""));
  const parts = text.split("\t").map((part) => `<w:t xml:space="preserve">${escape(part)}</w:t>`);
  return `<w:r><w:rPr>${properties.join("")}</w:rPr>${parts.join("<w:tab/>")}</w:r>`;
}

function escape(text: string): string {
  return text.replace(/[&<>]/g, (char) => `&#${char.charCodeAt(0)};`);
}
