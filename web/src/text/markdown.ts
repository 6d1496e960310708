// Markdown as a flat list of blocks, for printing and for Word. Nothing in it is ever markup: HTML
// stays the text that it is, and a link or an image is its words followed by its address.

import type { SyntaxNode } from "@lezer/common";
import { parser, Strikethrough } from "@lezer/markdown";

export const markdown = parser.configure(Strikethrough);

export type Style = "strong" | "em" | "code" | "s";

export interface Run {
  text: string;
  styles: Style[];
}

export interface Block {
  kind: "paragraph" | "heading" | "code" | "rule";
  /** Of a heading, from 1 to 6. */
  level: number;
  /** How many lists it is in. */
  depth: number;
  /** The bullet or number before it. */
  marker?: string;
  isQuoted: boolean;
  runs: Run[];
}

export const STYLES: Record<string, Style | undefined> = {
  StrongEmphasis: "strong",
  Emphasis: "em",
  InlineCode: "code",
  Strikethrough: "s",
};

export function headingLevel(name: string): number {
  return Number(/Heading(\d)$/.exec(name)?.[1] ?? 0);
}

export function blocksOf(text: string): Block[] {
  return blocksIn(text, markdown.parse(text).topNode, { depth: 0, isQuoted: false });
}

function* childrenOf(node: SyntaxNode) {
  for (let child = node.firstChild; child; child = child.nextSibling) yield child;
}

function blocksIn(
  text: string,
  node: SyntaxNode,
  place: Pick<Block, "depth" | "isQuoted">,
): Block[] {
  const within = (inner = place) =>
    [...childrenOf(node)].flatMap((child) => blocksIn(text, child, inner));
  const slice = (part: SyntaxNode) => text.slice(part.from, part.to);
  const level = headingLevel(node.name);
  const block = (kind: Block["kind"], runs: Run[]) => [{ ...place, kind, level, runs }];
  switch (node.name) {
    case "Document":
    case "BulletList":
    case "OrderedList":
      return within();
    case "Blockquote":
      return within({ ...place, isQuoted: true });
    case "ListItem": {
      const blocks = within({ ...place, depth: place.depth + 1 });
      if (blocks.length) blocks[0].marker = slice(node.firstChild!).replace(/^[-+*]$/, "•");
      return blocks;
    }
    case "FencedCode":
    case "CodeBlock":
      return block("code", [
        { text: node.getChildren("CodeText").map(slice).join(""), styles: ["code"] },
      ]);
    case "HorizontalRule":
      return block("rule", []);
    case "ListMark":
    case "QuoteMark":
      return [];
    default: {
      const runs = runsIn(text, node, []);
      if (runs.length) runs[0].text = runs[0].text.trimStart();
      return block(level ? "heading" : "paragraph", runs);
    }
  }
}

function runsIn(text: string, node: SyntaxNode, outer: Style[]): Run[] {
  if (node.name.endsWith("Mark")) return [];
  const style = STYLES[node.name];
  const styles = style ? [...outer, style] : outer;
  if (node.name === "URL") return [{ text: ` (${text.slice(node.from, node.to)})`, styles }];
  // Square brackets with no address, as in "[sic]", are the writer's own.
  const isLiteral = node.name === "Link" && !node.getChild("URL");
  const runs: Run[] = [];
  let position = node.from + Number(node.name === "Escape");
  for (const child of isLiteral ? [] : childrenOf(node)) {
    runs.push({ text: text.slice(position, child.from), styles }, ...runsIn(text, child, styles));
    position = child.to;
  }
  return [...runs, { text: text.slice(position, node.to), styles }].filter((run) => run.text);
}
