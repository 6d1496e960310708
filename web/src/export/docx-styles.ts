// How an exported Word document looks: its styles, and the numbering of its lists.

import { bulletAt, isSpelt } from "../format/numbering";
import { DEEPEST } from "../format/styles";

export const TABLE_TWIPS = 9000;
export const INDENT_TWIPS = 500;
/** By this an import knows a header that was written here. */
export const HEADER_STYLE = "PageHeader";
const HEADING_HALF_POINTS = [40, 32, 28, 24, 24, 24];
/** The same as on screen: 1., then (a), then (i). */
const NUMBER_FORMATS = ["decimal", "lowerLetter", "lowerRoman"];
const BORDERS = ["top", "left", "bottom", "right", "insideH", "insideV"];

export function stylesPart(): string {
  const headings = HEADING_HALF_POINTS.map((size, index) =>
    style(
      "paragraph",
      `Heading${index + 1}`,
      `heading ${index + 1}`,
      `<w:pPr><w:keepNext/><w:spacing w:before="240" w:after="120"/><w:outlineLvl w:val="${index}"/></w:pPr>` +
        `<w:rPr><w:b/><w:sz w:val="${size}"/></w:rPr>`,
    ),
  );
  const borders = BORDERS.map((side) => `<w:${side} w:val="single" w:sz="4" w:color="auto"/>`);
  const margins = ["left", "right"].map((side) => `<w:${side} w:w="108" w:type="dxa"/>`);
  return [
    '<w:docDefaults><w:rPrDefault><w:rPr><w:rFonts w:ascii="Georgia" w:hAnsi="Georgia"/><w:sz w:val="22"/></w:rPr></w:rPrDefault>',
    '<w:pPrDefault><w:pPr><w:spacing w:before="60" w:after="60"/></w:pPr></w:pPrDefault></w:docDefaults>',
    '<w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/></w:style>',
    ...headings,
    style(
      "paragraph",
      "Quote",
      "Quote",
      `<w:pPr><w:ind w:left="${INDENT_TWIPS}" w:right="${INDENT_TWIPS}"/></w:pPr>`,
    ),
    style("paragraph", "Caption", "caption", '<w:pPr><w:jc w:val="center"/></w:pPr>'),
    style(
      "paragraph",
      HEADER_STYLE,
      HEADER_STYLE,
      '<w:pPr><w:jc w:val="center"/></w:pPr><w:rPr><w:sz w:val="18"/></w:rPr>',
    ),
    style("paragraph", "FootnoteText", "footnote text", '<w:rPr><w:sz w:val="18"/></w:rPr>'),
    style(
      "character",
      "FootnoteReference",
      "footnote reference",
      '<w:rPr><w:vertAlign w:val="superscript"/></w:rPr>',
    ),
    style(
      "character",
      "Hyperlink",
      "Hyperlink",
      '<w:rPr><w:color w:val="17666B"/><w:u w:val="single"/></w:rPr>',
    ),
    style(
      "table",
      "TableGrid",
      "Table Grid",
      `<w:tblPr><w:tblBorders>${borders.join("")}</w:tblBorders><w:tblCellMar>${margins.join("")}</w:tblCellMar></w:tblPr>`,
    ),
  ].join("");
}

function style(type: string, id: string, name: string, properties: string): string {
  return `<w:style w:type="${type}" w:styleId="${id}"><w:name w:val="${name}"/>${properties}</w:style>`;
}

export interface WordList {
  /** The numbers of its first item, at each level as far as that item's. */
  starts: number[];
  /** The last level that reads like 4.2. */
  dotted: number;
}

/** List 1 has bullets. Each of `lists` follows, with a definition of its own so that none shares a count. */
export function numberingPart(lists: WordList[]): string {
  const bullets = levels((depth) => [1, "bullet", bulletAt(depth)]);
  const numbered = lists.map(({ starts, dotted }) =>
    levels((depth) => {
      const [start, rank] = [starts[depth] ?? 1, (depth - dotted) % 3];
      const all = Array.from({ length: depth + 1 }, (_, level) => `%${level + 1}`);
      if (depth <= dotted) return [start, "decimal", depth ? all.join(".") : "%1."];
      const format = isSpelt(start) ? NUMBER_FORMATS[rank] : "decimal";
      return [start, format, rank ? `(${all[depth]})` : `${all[depth]}.`];
    }),
  );
  const all = [bullets, ...numbered];
  return [
    ...all.map(
      (levels, index) => `<w:abstractNum w:abstractNumId="${index}">${levels}</w:abstractNum>`,
    ),
    ...all.map(
      (_, index) => `<w:num w:numId="${index + 1}"><w:abstractNumId w:val="${index}"/></w:num>`,
    ),
  ].join("");
}

function levels(
  describe: (depth: number) => [start: number, format: string, label: string],
): string {
  return Array.from({ length: DEEPEST + 1 }, (_, depth) => {
    const [start, format, label] = describe(depth);
    return (
      `<w:lvl w:ilvl="${depth}"><w:start w:val="${start}"/><w:numFmt w:val="${format}"/><w:lvlText w:val="${label}"/>` +
      `<w:pPr><w:ind w:left="${INDENT_TWIPS * (depth + 1)}" w:hanging="${INDENT_TWIPS}"/></w:pPr></w:lvl>`
    );
  }).join("");
}
