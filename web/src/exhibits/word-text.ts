// The words of a Word file. Unlike an import, this takes in headers, comments and what tracked changes
// have deleted.

import { choiceOf } from "../import/docx-fields";
import { Part } from "../import/docx-package";
import { type Look, scriptOf, Styles } from "../import/docx-styles";
import { type Element, NOTHING, parseXml } from "../import/docx-xml";
import { inFont } from "../import/symbols";
import type { Parsed } from "./parser";
import { asHidden, quoted, STROKE } from "./quoting";

/** What has words that are not read. */
const EMBEDDED = ["a:blip", "v:imagedata", "w:object", "w:altChunk", "c:chart", "dgm:relIds"];
const DELETED = ["w:del", "w:moveFrom"];
const INSERTED = ["w:ins", "w:moveTo"];
/** A text box, a paragraph of a shape, and lettering such as a watermark. */
const BOXES = ["w:txbxContent", "a:p", "v:textpath"];

/** What is read after the paragraph that it is in. */
interface Apart {
  boxes: string[];
  hidden: string;
}

interface Context {
  styles: Styles;
  /** The tracked changes that this reading leaves out. */
  without: string[];
  paragraph: Element;
  apart: Apart;
  look?: Look;
  isDeleted?: boolean;
  /** Whether it is in a hidden row, or is the prompt of a field that is not filled in. */
  isApart?: boolean;
}

export async function readWord(file: Blob): Promise<Parsed> {
  const main = Part.main(new Uint8Array(await file.arrayBuffer()));
  if (main.root.name !== "w:document")
    return {
      parts: [],
      gap: "is a spreadsheet, a presentation or another zipped file that is not read",
    };
  const margins = main.root.find("w:headerReference", "w:footerReference");
  const targets = margins.flatMap(({ attributes }) => main.target(attributes["r:id"]) ?? []);
  const roots = [
    main.root,
    ...["footnotes", "endnotes", "comments"].map((role) => main.related(role).root),
    ...[...new Set(targets.flatMap((target) => main.file(target) ?? []))].map(parseXml),
  ];
  const styles = new Styles(main.related("styles").root);
  const readWithout = (without: string[]) => (element: Element) =>
    passagesOf(element, { styles, without, paragraph: NOTHING });
  const paragraphs = roots.flatMap((root) => root.find("w:p"));
  const texts = [
    ...roots.map(readWithout(DELETED)),
    ...paragraphs.map((it) => guidesOf(it).map(readWithout(DELETED)).join("")),
    ...paragraphs
      .filter((it) => it.find(...DELETED).some(hasContent))
      .map(readWithout(INSERTED))
      .map(struckWordsOf),
  ];
  const parts = texts.flatMap((it) => it.split("\n\n")).filter((it) => it.trim());
  const hasOthers = roots.some((root) => root.find(...EMBEDDED).length > 0);
  return { parts, gap: hasOthers ? "has pictures, charts or other files in it" : undefined };
}

/** Each stretch of words with struck letters, by itself. Without their insertions, the others may say the opposite. */
function struckWordsOf(text: string): string {
  const words = text
    .trim()
    .split(/\s+/)
    .map((word) => (word.includes(STROKE) ? word : "\n\n"));
  return words.join(" ").replace(/ ?\n\n ?/g, "\n\n");
}

function hasContent({ children }: Element): boolean {
  return children.length > 0;
}

/** The guides to pronunciation that stand above a paragraph's letters. */
function guidesOf(paragraph: Element): Element[] {
  return paragraph.find("w:rt");
}

/** An element's words, and then those that are tied to it and are no part of its sentences. */
function passagesOf(element: Element, outer: Omit<Context, "apart">): string {
  const apart: Apart = { boxes: [], hidden: "" };
  const context = {
    ...outer,
    apart,
    paragraph: element.name === "w:p" ? element : outer.paragraph,
  };
  const own = element.children.map((it) => wordsOf(it, context)).join("");
  return [own, ...apart.boxes, ...asHidden(apart.hidden)].join("\n\n");
}

function wordsOf(element: Element, context: Context): string {
  const { name, text, attributes, children } = element;
  if (["w:t", "w:delText"].includes(name)) return drawn(inFont(text, context.look?.font), context);
  if (["m:t", "a:t"].includes(name)) return text;
  if (name === "w:sym") {
    const char = String.fromCharCode(parseInt(attributes["w:char"] ?? "", 16) || 0xf000);
    return drawn(inFont(char, attributes["w:font"]), context);
  }
  if (name === "w:ffData") return drawn(choiceOf(element) ?? "", context);
  if (name === "w:rt" || context.without.includes(name)) return "";
  if (["w:tab", "w:ptab", "w:br", "w:cr"].includes(name)) return drawn(" ", context);
  if (name === "w:noBreakHyphen") return drawn("-", context);
  if (name === "w:p") return `${passagesOf(element, context)}\n\n`;
  if (BOXES.includes(name)) {
    context.apart.boxes.push(attributes.string ?? passagesOf(element, context));
    return "";
  }
  const inner = contextIn(element, context);
  return children.map((it) => wordsOf(it, inner)).join("");
}

function contextIn(element: Element, outer: Context): Context {
  if (element.name === "w:r")
    return { ...outer, look: outer.styles.look(element.child("w:rPr"), outer) };
  if (
    element.child("w:trPr")?.flag("w:hidden") ||
    element.child("w:sdtPr")?.flag("w:showingPlcHdr")
  )
    return { ...outer, isApart: true };
  return DELETED.includes(element.name) ? { ...outer, isDeleted: true } : outer;
}

/** What a reader sees of some text. What is hidden is put apart. */
function drawn(text: string, { look, isDeleted, isApart, apart }: Context): string {
  const words = quoted(text, look && scriptOf(look), !!(isDeleted || look?.values.strike));
  const isHidden = isApart || look?.isHidden;
  apart.hidden += isHidden ? words : words.trim() ? "\n\n" : words;
  return isHidden ? "" : words;
}
