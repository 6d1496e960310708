// Draws the formatting of what is on screen, so the cost of a keystroke does not grow with the document.
//
// No formatting hides a character, except that a table's tabs are drawn as its rules and the sign of
// a footnote or a reference as its number.

import type { EditorState, Line, Range } from "@codemirror/state";
import {
  Decoration,
  type DecorationSet,
  EditorView,
  ViewPlugin,
  type ViewUpdate,
  WidgetType,
} from "@codemirror/view";
import { EMPHASES } from "../format/formatting";
import { bulletAt, labelOf as clauseLabel } from "../format/numbering";
import { BROKEN, REFERENCE_SIGN, referenceAt } from "../format/references";
import { exhibitAt, NOTE_SIGN, safeAddress, spellStyle, type Style, TAGS } from "../format/styles";
import { PictureWidget } from "./pictures";
import { readingOf } from "./references";
import { formatted, formattingOf, numbering, styleOf } from "./state";
import { cellsOf } from "./tables";

type Drawn = Range<Decoration>[];

class Drawing {
  decorations!: DecorationSet;
  /** The cells of tables, which nothing else that is drawn may split. */
  cells!: DecorationSet;

  constructor(view: EditorView) {
    this.draw(view);
  }

  update({ view, state, startState, viewportChanged }: ViewUpdate) {
    if (viewportChanged || formattingOf(state) !== formattingOf(startState)) this.draw(view);
  }

  private draw({ state, visibleRanges }: EditorView) {
    const [drawn, cells]: Drawn[] = [[], []];
    let done = -1;
    // A text of no characters has no visible range, but its one line may be a picture.
    for (const { from, to } of state.doc.length ? visibleRanges : [{ from: 0, to: 0 }]) {
      for (let at = Math.max(from, done + 1); at <= to; at = done + 1) {
        const line = state.doc.lineAt(at);
        drawLine(state, line, drawn, cells);
        done = line.to;
      }
      drawCharacters(state, from, to, drawn);
    }
    [this.decorations, this.cells] = [drawn, cells].map((it) => Decoration.set(it, true));
  }
}

export const drawing = [
  formatted,
  EditorView.perLineTextDirection.of(true),
  ViewPlugin.fromClass(Drawing, {
    decorations: ({ decorations }) => decorations,
    provide: (plugin) =>
      EditorView.outerDecorations.of((view) => view.plugin(plugin)?.cells ?? Decoration.none),
  }),
];

function drawLine(state: EditorState, line: Line, drawn: Drawn, cellMarks: Drawn) {
  const [style, cells] = [styleOf(state, line), cellsOf(state, line)];
  // Each line or cell runs in its own direction, but columns are never reversed.
  const attributes: Record<string, string> = { dir: cells ? "ltr" : directionOf(state, line) };
  if (style.kind === "heading") attributes.class = `heading level-${style.level}`;
  else if (style.kind === "quote") attributes.class = "quoted";
  else if (cells) Object.assign(attributes, { class: "row", style: `--cells: ${cells.length}` });
  else if ("depth" in style)
    Object.assign(attributes, { class: "item", style: `--depth: ${style.depth}` });
  else if (style.kind === "plain" && style.indent)
    Object.assign(attributes, { class: "item", style: `--depth: ${style.indent - 1}` });
  else if (style.kind === "break" || style.kind === "header")
    attributes.class = `page-${style.kind}`;
  else if (style.kind === "note") attributes.class = "footnote";
  else if (style.kind === "picture") {
    attributes.class = "picture";
    drawn.push(
      Decoration.widget({ widget: new PictureWidget(style.exhibit, style.width), side: -1 }).range(
        line.from,
      ),
    );
  }
  const label = labelOf(state, line, style);
  if (label) attributes["data-label"] = label;
  drawn.push(Decoration.line({ attributes }).range(line.from));

  for (const { from, to } of cells ?? []) {
    cellMarks.push(
      from < to ? CELLS[directionOf(state, { from, to })].range(from, to) : EMPTY_CELL.range(from),
    );
    if (to < line.to) cellMarks.push(RULE.range(to, to + 1));
  }
}

function directionOf(state: EditorState, { from, to }: { from: number; to: number }): string {
  return formattingOf(state).direction(from, to) ?? "auto";
}

function labelOf(state: EditorState, line: Line, style: Style): string | undefined {
  if (style.kind === "bullet") return bulletAt(style.depth);
  if (style.kind === "number") {
    const { clauses } = numbering(state);
    return clauseLabel(clauses.get(line.number) ?? { depth: style.depth, number: 1 });
  }
  if (style.kind !== "note") return;
  const above = line.number > 1 && styleOf(state, state.doc.line(line.number - 1));
  if (above && spellStyle(above) === spellStyle(style)) return;
  return String(numbering(state).notes.get(style.label) ?? NOTE_SIGN);
}

function drawCharacters(state: EditorState, start: number, end: number, drawn: Drawn) {
  const spans = formattingOf(state).spans(start + 1, end + 1, [...EMPHASES, "link", "note"]);
  for (const { attribute, value, ...slots } of spans) {
    const [from, to] = [slots.from - 1, slots.to - 1];
    if (!value || attribute === "paragraph" || attribute === "direction" || attribute === "anchor")
      continue;
    const reference = attribute === "link" && referenceAt(value);
    if (attribute === "note") {
      for (const { index } of state.sliceDoc(from, to).matchAll(new RegExp(NOTE_SIGN, "g"))) {
        const widget = new Sign("sup", "reference", String(numbering(state).notes.get(value)));
        drawn.push(Decoration.replace({ widget }).range(from + index, from + index + 1));
      }
    } else if (reference) {
      const reading = readingOf(state, reference);
      const widget = new Sign("span", reading === BROKEN ? "cited broken" : "cited", reading);
      for (const { index } of state.sliceDoc(from, to).matchAll(new RegExp(REFERENCE_SIGN, "g")))
        drawn.push(Decoration.replace({ widget }).range(from + index, from + index + 1));
    } else if (attribute === "link") {
      const title = exhibitAt(value) ? "An exhibit" : safeAddress(value);
      if (title)
        drawn.push(Decoration.mark({ class: "link", attributes: { title } }).range(from, to));
    } else {
      drawn.push(EMPHASIS_MARKS[attribute].range(from, to));
    }
  }
}

/** An element that is no part of the text. */
class Sign extends WidgetType {
  constructor(
    private readonly tag: string,
    private readonly className: string,
    private readonly text = "",
  ) {
    super();
  }

  eq(other: Sign) {
    return other.className === this.className && other.text === this.text;
  }

  toDOM() {
    const { tag, className, text: textContent } = this;
    return Object.assign(document.createElement(tag), { className, textContent });
  }

  ignoreEvent() {
    return false;
  }
}

const EMPHASIS_MARKS = Object.fromEntries(
  EMPHASES.map((emphasis) => [emphasis, Decoration.mark({ tagName: TAGS[emphasis] })]),
);
const CELLS = Object.fromEntries(
  ["auto", "ltr", "rtl"].map((dir) => [
    dir,
    Decoration.mark({ class: "cell", inclusive: true, attributes: { dir } }),
  ]),
);
const EMPTY_CELL = Decoration.widget({ widget: new Sign("span", "cell"), side: 1 });
const RULE = Decoration.replace({ widget: new Sign("span", "rule") });
