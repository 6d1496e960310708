// A label such as 4.2 that is typed, or is under a heading's, is text. It does not count on when clauses move.

import { type Clause, pathOf } from "./numbering";
import type { Style } from "./styles";

/** The start of a paragraph, with its clause if it is a numbered item. */
export type Opening = { style: Style; clause?: Clause; text: string };

export const OPENING_CHARS = 40;
const LABEL = /^(\d{1,3}(?:\.\d{1,3})+)\.?\s|^(\d{1,3})\.\s/;
const LISTED = 5;

/** Each typed label that does not follow from the number before it, as a phrase. */
export function strayLabels(paragraphs: Iterable<Opening>): string[] {
  const stray: string[] = [];
  let last: number[] = [];
  for (const { style, clause, text } of paragraphs) {
    if (clause && (clause.isDotted || !clause.depth)) last = pathOf(clause);
    const [, several, single] = LABEL.exec(text) ?? [];
    const isLabelled =
      style.kind === "heading" ||
      (style.kind === "plain" && several && (style.indent || last.length > 1));
    if (!isLabelled || !(several ?? single)) continue;
    const label = (several ?? single).split(".").map(Number);
    if (last.length && !follows(label, last, style))
      stray.push(`${label.join(".")} after ${last.join(".")}`);
    last = label;
  }
  return stray;
}

/** It goes one deeper, or counts one on at some level. A heading may begin afresh, as in a schedule. */
function follows(label: number[], last: number[], style: Style): boolean {
  const level = label.findIndex((it, depth) => it !== last[depth]);
  const isSetIn = style.kind === "plain" && !!style.indent;
  if (!isSetIn && label.every((it) => it === 1)) return true;
  if (level < 0 || (!level && isSetIn && last.length === 1)) return false;
  return label[level] === (last[level] ?? 0) + 1 && label.slice(level + 1).every((it) => it === 1);
}

export function describeStrayLabels(stray: string[]): string[] {
  if (!stray.length) return [];
  const more = stray.length > LISTED ? `, and ${stray.length - LISTED} more` : "";
  return [
    `Some clause numbers are out of order: ${stray.slice(0, LISTED).join(", ")}${more}. These numbers are text and do not renumber themselves, so correct them and any references to them.`,
  ];
}
