// How footnotes and lists are written in the HTML of Word, LibreOffice, the importers and this editor.

import { numberLabelled } from "../format/numbering";

export type Attributes = Record<string, string | undefined>;

/** Word, LibreOffice, converters of Word files, and markdown-it, in that order. */
const REFERENCE =
  /#(?:_(ftn\d+|edn\d+)|(sd(?:foot|end)note\d+)sym|((?:foot|end)note-\d+)|(fn\d+))$/;
const NOTE = /^(?:ftn\d+|edn\d+|sd(?:foot|end)note\d+|(?:foot|end)note-\d+|fn\d+)$/;
const BACKLINK =
  /#(?:_(?:ftn|edn)ref\d+|sd(?:foot|end)note\d+anc|(?:foot|end)note-ref-\d+|fnref[\d:]+)$/;

/** The name of the footnote that an element refers to, if any. */
export function noteReferred(tag: string, attributes: Attributes): string | undefined {
  const match = tag === "a" ? REFERENCE.exec(attributes.href ?? "") : null;
  return attributes["data-note"] ?? match?.slice(1).find((name) => name);
}

/** The name of the footnote whose text is in an element, if any. */
export function noteDefined(attributes: Attributes): string | undefined {
  const own = /^note (.+)/.exec(attributes["data-style"] ?? "")?.[1];
  return own ?? NOTE.exec(attributes.id ?? "")?.[0];
}

/** Whether a link only leads from a footnote back to its reference. */
export function isBacklink(attributes: Attributes): boolean {
  return BACKLINK.test(attributes.href ?? "");
}

/** Word has no list elements. An item is a paragraph with a level, which starts with its label. */
export function wordDepth(css: string): number | undefined {
  const level = /mso-list:\s*l\d+\s+level([1-9])/.exec(css)?.[1];
  return level ? Number(level) - 1 : undefined;
}

/** The name by which Word's style sheet knows that level of the item's list. */
export function wordLevel(css: string): string | undefined {
  return /mso-list:\s*(l\d+)\s+(level[1-9])/.exec(css)?.slice(1).join(":");
}

/** The count that a label stands for in some of Word's numerals, if those are letters or Roman. */
export function wordCount(label: string, numerals?: string): number | undefined {
  const rank = ["alpha-lower", "roman-lower"].indexOf(numerals ?? "") + 1;
  return rank ? numberLabelled(rank, label) : undefined;
}

/** Whether it has one of Word's styles for a further paragraph of an item, and no label of its own. */
export function continuesWordItem({ class: name = "", style = "" }: Attributes): boolean {
  return /^MsoList(Paragraph|Continue)/.test(name) && wordDepth(style) === undefined;
}

export function isWordLabel(css: string): boolean {
  return /mso-list:\s*ignore/.test(css);
}

/** The sign of a label that is a bullet. Word writes some as letters, whose font may not come with them. */
export function wordBullet(label: string): string | undefined {
  if (/^[oØü§]$/.test(label)) return { Ø: "➢", ü: "✓" }[label] ?? "•";
  return /^[^\p{L}\p{N}]$/u.test(label) ? label : undefined;
}

/** The instruction of a field that Word begins in a comment, which only Word reads. */
export function wordField(comment: string): string | undefined {
  if (!comment.includes("field-begin")) return;
  return comment.replace(/^\[[^\]]*\]>|<[^<>]*>?|&nbsp;/g, " ");
}

/** Word puts the text of its comments after the body, and their authors' initials in it. */
export function isWordComment({ class: name = "", style = "" }: Attributes): boolean {
  return (
    name === "msocomanchor" || /mso-(element:comment-list|special-character:comment)/.test(style)
  );
}

/** Excel hides the end of a cell's text wherever the column is too narrow for it. */
export function isSignOfExcel(
  tag: string,
  { content = "", "xmlns:x": space = "" }: Attributes,
): boolean {
  return (tag === "meta" && content === "Excel.Sheet") || space.endsWith(":office:excel");
}

/** The font that an element sets, if it sets one. */
export function fontOf({ face, style = "" }: Attributes): string | undefined {
  const named =
    declared("font-family", style) ?? declared("font", style)?.replace(/.*\d\S*\s/, "") ?? face;
  return named?.split(",")[0].replace(/["']/g, "").trim();
}

/** The value that an element's style gives a property. */
export function declared(property: string, css: string): string | undefined {
  return css ? new RegExp(`(?:^|[;\\s])${property}\\s*:([^;]*)`).exec(css)?.[1] : undefined;
}

/** A browser reads as much of an attribute as makes a number. */
export function count(written = ""): number | undefined {
  const digits = /^\s*\+?(\d{1,9})(?!\d)/.exec(written)?.[1];
  return digits ? Number(digits) : undefined;
}
