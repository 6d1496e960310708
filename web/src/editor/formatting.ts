// Shows Markdown's formatting, marks and all. Only what is on screen is parsed, so the cost of a keystroke
// does not grow with the document.

import type { Range } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
import { formatsIn } from "../text/markdown";

/** How far before the screen to look for the start of its first paragraph. */
const LOOK_BACK = 2000;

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
    for (const format of formatsIn(doc.sliceString(start, to))) {
      const [from, to] = [start + format.from, start + format.to];
      if (format.kind === "heading" || format.kind === "quotation") {
        const name = format.kind === "heading" ? `md-heading-${format.level}` : "quoted";
        markLines(from, to, Decoration.line({ class: name }));
      } else {
        const name = format.kind === "style" ? `md-${format.style}` : "md-mark";
        decorations.push(Decoration.mark({ class: name }).range(from, to));
      }
    }
  }
  return Decoration.set(decorations, true);
}
