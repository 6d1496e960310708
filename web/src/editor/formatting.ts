// Shows Markdown's formatting in place. Only what is on screen is parsed, so the cost of a keystroke
// does not grow with the document.

import { EditorSelection, type Range, type StateCommand } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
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
      constructor(view: EditorView) {
        this.decorations = decorate(view);
      }
      update(update: ViewUpdate) {
        if (update.docChanged || update.viewportChanged) this.decorations = decorate(update.view);
      }
    },
    { decorations: (plugin) => plugin.decorations },
  ),
];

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
    markdown.parse(doc.sliceString(start, to)).iterate({
      enter({ name, from, to }) {
        const line = headingLevel(name) ? `md-heading-${headingLevel(name)}` : LINE_CLASSES[name];
        const inline = name.endsWith("Mark") || name === "URL" ? "mark" : STYLES[name];
        if (line) markLines(start + from, start + to, Decoration.line({ class: line }));
        if (inline && from < to)
          decorations.push(
            Decoration.mark({ class: `md-${inline}` }).range(start + from, start + to),
          );
      },
    });
  }
  return Decoration.set(decorations, true);
}

/** Puts `mark` on both sides of the selection, or takes it away if it is there. */
export function toggleMark(mark: string): StateCommand {
  return ({ state, dispatch }) => {
    if (state.readOnly) return false;
    const size = mark.length;
    const toggled = state.changeByRange(({ from, to }) => {
      const isMarked =
        from >= size &&
        state.sliceDoc(from - size, from) === mark &&
        state.sliceDoc(to, to + size) === mark;
      const shift = isMarked ? -size : size;
      const changes = isMarked
        ? [
            { from: from - size, to: from },
            { from: to, to: to + size },
          ]
        : [
            { from, insert: mark },
            { from: to, insert: mark },
          ];
      return { changes, range: EditorSelection.range(from + shift, to + shift) };
    });
    dispatch(state.update(toggled, { userEvent: "input" }));
    return true;
  };
}
