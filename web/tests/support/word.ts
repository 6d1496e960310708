// Small Word files, written by hand.

import { strToU8, zipSync } from "fflate";
import { fromDocx } from "../../src/import/docx";

export const NAMESPACES =
  'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main" ' +
  'xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml"';
export const TRACKED = 'w:id="9" w:author="Ben"';

export function readWord(
  body: string,
  others: Record<string, string> = {},
  verbatim: Record<string, string> = {},
) {
  return fromDocx(wordFile(body, others, verbatim));
}

export function wordFile(
  body: string,
  others: Record<string, string> = {},
  verbatim: Record<string, string> = {},
) {
  const parts = { document: `<w:body>${body}</w:body>`, ...others };
  const files = Object.entries(parts).map(([name, xml]) => [
    `word/${name}.xml`,
    strToU8(`<w:${name} ${NAMESPACES}>${xml}</w:${name}>`),
  ]);
  const more = Object.entries(verbatim).map(([name, xml]) => [name, strToU8(xml)]);
  return zipSync(Object.fromEntries([...files, ...more]));
}

export const run = (text: string, properties = "") =>
  `<w:r><w:rPr>${properties}</w:rPr><w:t xml:space="preserve">${text}</w:t></w:r>`;
export const paragraph = (content: string, properties = "") =>
  `<w:p><w:pPr>${properties}</w:pPr>${content}</w:p>`;
export const cell = (text: string, properties = "") =>
  `<w:tc><w:tcPr>${properties}</w:tcPr>${paragraph(text && run(text))}</w:tc>`;
export const numbered = (depth = 0, list = 1) =>
  `<w:numPr><w:ilvl w:val="${depth}"/><w:numId w:val="${list}"/></w:numPr>`;
export const level = (depth: number, format: string, label: string, more = "") =>
  `<w:lvl w:ilvl="${depth}"><w:start w:val="1"/><w:numFmt w:val="${format}"/>${more}` +
  `<w:lvlText w:val="${label}"/></w:lvl>`;
export const definition = (id: number, content: string) =>
  `<w:abstractNum w:abstractNumId="${id}">${content}</w:abstractNum>`;
export const list = (id: number) =>
  `<w:num w:numId="${id}"><w:abstractNumId w:val="${id}"/></w:num>`;
export const DECIMAL = definition(1, level(0, "decimal", "%1.")) + list(1);
