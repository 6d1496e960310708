// Shows Markdown's formatting in place. Only what is on screen is parsed, so the cost of a keystroke
// does not grow with the document.

import type { Range } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
import type { SyntaxNode } from "@lezer/common";
import { headingLevel, markdown, STYLES } from "../text/markdown";

/** How far before the screen to look for the start of its first paragraph. */
const LOOK_BACK = 2000;

const LINE_CLASSES: Record<string, string | undefined> = {
  Blockquote: "quoted",
  FencedCode: "md-code",
  CodeBlock: "md-code",
  HorizontalRule: "md-mark",
};

/** Each line runs in the direction of its own first letter. */
const ownDirection = Decoration.line({ attributes: { dir: "auto" } });

export const formatting = [
  EditorView.perLineTextDirection.of(true),
  ViewPlugin.fromClass(
    class {
      decorations: DecorationSet;
      ranges: Ranges;
      constructor(view: EditorView) {
        this.ranges = view.visibleRanges;
        this.decorations = decorate(view);
      }
      update(update: ViewUpdate) {
        if (changesScreen(update, this.ranges)) this.decorations = decorate(update.view);
        else this.decorations = this.decorations.map(update.changes);
        this.ranges = update.view.visibleRanges;
      }
    },
    { decorations: (plugin) => plugin.decorations },
  ),
];

type Ranges = EditorView["visibleRanges"];

/** Most of what colleagues type is somewhere else. */
function changesScreen({ changes, view }: ViewUpdate, before: Ranges): boolean {
  const now = view.visibleRanges;
  const hasChanged = ({ from, to }: Ranges[0], index: number) =>
    changes.touchesRange(from - LOOK_BACK, to) ||
    changes.mapPos(from) !== now[index].from ||
    changes.mapPos(to) !== now[index].to;
  return before.length !== now.length || before.some(hasChanged);
}

function decorate({ state: { doc }, visibleRanges }: EditorView): DecorationSet {
  const decorations: Range<Decoration>[] = [];
  const markLines = (from: number, to: number, decoration: Decoration) => {
    for (let at = from; at <= to; at = doc.lineAt(at).to + 1)
      decorations.push(decoration.range(doc.lineAt(at).from));
  };
  for (const { from, to } of visibleRanges) {
    const earliest = Math.max(0, from - LOOK_BACK);
    const start = earliest + Math.max(0, doc.sliceString(earliest, from).lastIndexOf("\n\n"));
    markLines(from, to, ownDirection);
    const text = doc.sliceString(start, to);
    markdown.parse(text).iterate({
      enter({ name, node, from, to }) {
        const line = headingLevel(name) ? `md-heading-${headingLevel(name)}` : LINE_CLASSES[name];
        if (line) markLines(start + from, start + to, Decoration.line({ class: line }));
        const inline = inlineClass(node);
        const takesSpace = (name === "HeaderMark" || name === "QuoteMark") && text[to] === " ";
        const end = start + to + Number(takesSpace);
        if (inline && from < to)
          decorations.push(Decoration.mark({ class: inline }).range(start + from, end));
      },
    });
  }
  return Decoration.set(decorations, true);
}

function inlineClass(node: SyntaxNode): string | undefined {
  if (STYLES[node.name]) return `md-${STYLES[node.name]}`;
  if (!node.name.endsWith("Mark") && node.name !== "URL") return;
  // Where the formatting says all that the mark does, the mark can be hidden.
  const parent = node.parent!.name;
  const isRedundant =
    STYLES[parent] || parent.startsWith("ATXHeading") || node.name === "QuoteMark";
  return isRedundant ? "md-mark md-redundant" : "md-mark";
}
