// Where pasted or dropped text goes, so that the text around it keeps its columns and its numbers.

import type { EditorState, Line, TransactionSpec } from "@codemirror/state";
import { ATTRIBUTES, type RichText, shiftSpans, type Span } from "../format/formatting";
import { isItem, type Style } from "../format/styles";
import { numbering, styleOf, styleSpan, wantFormats } from "./state";
import { cellsOf } from "./tables";

/** The styles of the paragraphs that never run into the words beside them. */
const OWN_LINE = /^(number|row|note|picture)/;

export interface Insertion {
  spec: Replacement;
  /** What the user should be told of how it went in. */
  cautions: string[];
}

/** Puts formatted text in place of a range, or beside the row that it would have split. */
export function insertion(state: EditorState, from: number, to: number, rich: RichText): Insertion {
  if (isInRow(state, from, to)) return intoRow(state, from, to, rich);
  const plain = replacement(state, from, to, rich);
  if (!renumbers(state, to, plain)) return { spec: plain, cautions: [] };
  const spec = withListContinued(state, to, plain);
  const caution = "The numbers of the items after it have changed.";
  return { spec, cautions: renumbers(state, to, spec) ? [caution] : [] };
}

/** Whether some characters would split the row that a range is in, if they went in as they are. */
export function wouldSplitRow(state: EditorState, from: number, to: number, text: string): boolean {
  return /[\t\n]/.test(text) && isInRow(state, from, to);
}

/** Whether a range is within a row, and leaves some other cell of it standing. */
function isInRow(state: EditorState, from: number, to: number): boolean {
  const line = state.doc.lineAt(from);
  const cells = cellsOf(state, line) ?? [];
  return to <= line.to && cells.some((cell) => cell.to < from || to < cell.from);
}

function tabsIn(text: string): number {
  return text.split("\t").length - 1;
}

/** A tab or a line's end in a cell would move the figures after it under other headings. */
function intoRow(state: EditorState, from: number, to: number, rich: RichText): Insertion {
  const line = state.doc.lineAt(from);
  const isStyle = ({ attribute }: Span) => attribute === "paragraph";
  const text = rich.text.replace(/\n+$/, "");
  const spans = rich.spans
    .filter((span) => span.from <= text.length)
    .map((span) => ({ ...span, to: Math.min(span.to, text.length + 1) }));
  // Several cells take the place of as many that are selected.
  const tabs = tabsIn(text);
  const fits = !tabs || (tabs === tabsIn(state.sliceDoc(from, to)) && !text.includes("\n"));
  if (!fits || spans.some((it) => isStyle(it) && /^(number|note|picture)/.test(it.value))) {
    const caution = "It has lines of its own beside the row, since a cell could not hold it.";
    return { spec: beside(state, line, to === line.from, { text, spans }), cautions: [caution] };
  }
  const joined = { text: text.replaceAll("\n", " "), spans: spans.filter((it) => !isStyle(it)) };
  const caution = "Its lines were run together, since a cell holds one paragraph.";
  return {
    spec: replacement(state, from, to, joined),
    cautions: text.includes("\n") ? [caution] : [],
  };
}

/** Puts text above or below a row. Each of its lines that has no style is a row too. */
function beside(state: EditorState, row: Line, isAbove: boolean, { text, spans }: RichText) {
  const starts = [0, ...Array.from(text.matchAll(/\n/g), ({ index }) => index + 1)];
  const styled = [...starts.map((start) => styleSpan(start, { kind: "row" })), ...spans];
  const at = isAbove ? row.from : row.to;
  return replacement(state, at, at, { text, spans: styled });
}

/** The number of each item that has words after a place, by its line. */
function itemsAfter(state: EditorState, at: number): [line: number, number: number][] {
  return [...numbering(state).items].filter(([line]) => state.doc.line(line).to > at);
}

/** Whether an item after a place has another number once a change is made there. */
function renumbers(state: EditorState, at: number, spec: TransactionSpec): boolean {
  const later = itemsAfter(state, at);
  if (!later.length) return false;
  const after = state.update(spec).state;
  const [{ items }, added] = [numbering(after), after.doc.lines - state.doc.lines];
  return later.some(([line, number]) => items.get(line + added) !== number);
}

/** A list starts again after any other paragraph, so the rest of one that is interrupted is told to go on. */
function withListContinued(state: EditorState, at: number, spec: Replacement): Replacement {
  const [[line]] = itemsAfter(state, at);
  const [above, style] = [Math.max(1, line - 1), line].map((it) =>
    styleOf(state, state.doc.line(it)),
  );
  if (line === 1 || !isItem(above) || style.kind !== "number" || style.start !== undefined)
    return spec;
  const { doc } = state.update(spec).state;
  const continued = styleSpan(doc.line(line + doc.lines - state.doc.lines).from, {
    ...style,
    start: "+",
  });
  return { ...spec, effects: [...spec.effects, wantFormats.of([continued])] };
}

type Replacement = ReturnType<typeof replacement>;

function replacement(state: EditorState, from: number, to: number, rich: RichText) {
  const [line, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  const around = styleOf(state, line);
  const isInNote = around.kind === "note";
  const fitted = isInNote ? forNote(rich, around) : rich;
  const { text, spans } = setApart(fitted, from > line.from || isInNote, to < last.to);
  const end = from + text.length;
  const cleared = ATTRIBUTES.map((attribute): Span => ({
    attribute,
    from: from + 1,
    to: end + 1,
    value: "",
  }));
  // The first paragraph brings its style only to the start of a line.
  const own = shiftSpans(spans, from).filter((span) => span.from > from || from === line.from);
  const wanted = [...cleared, ...own];
  // Whatever followed on the line keeps its style.
  const lastStart = from + text.lastIndexOf("\n") + 1;
  const hasOwnStyle = own.some((span) => span.attribute === "paragraph" && span.from === from);
  const isCut = lastStart > from && line.number === last.number && !hasOwnStyle;
  if (text && to < last.to && (lastStart > from || from === line.from))
    wanted.push(styleSpan(lastStart, styleOfRest(styleOf(state, last), isCut)));
  return {
    changes: { from, to, insert: text },
    selection: { anchor: end },
    effects: [wantFormats.of(wanted)],
    scrollIntoView: true,
  };
}

/** The second half of a clause that is cut in two counts on from the first, or both would have one number. */
function styleOfRest(style: Style, isCut: boolean): Style {
  return style.kind === "number" && isCut ? { ...style, start: "+" } : style;
}

/**
 * A footnote would be cut off from its reference if it took the style of what is put in it. So the first
 * paragraph becomes part of it, unless that is an item, a row or a picture, and so does any footnote that
 * comes without its own reference.
 */
function forNote({ text, spans }: RichText, note: Style): RichText {
  const referred = spans.filter((it) => it.attribute === "note").map((it) => `note ${it.value}`);
  const isAbsorbed = ({ attribute, from, value }: Span) =>
    attribute === "paragraph" &&
    (value.startsWith("note ") ? !referred.includes(value) : !from && !OWN_LINE.test(value));
  const absorbed = spans.filter((it) => it.from > 0 && isAbsorbed(it));
  const others = spans.filter((it) => !isAbsorbed(it));
  return { text, spans: [...others, ...absorbed.map(({ from }) => styleSpan(from, note))] };
}

/** An item, a row, a footnote or a picture that ran into the words beside it would cease to be one. */
function setApart({ text, spans }: RichText, hasBefore: boolean, hasAfter: boolean): RichText {
  const needsOwnLine = (start: number) =>
    spans.some(
      ({ attribute, from, value }) =>
        attribute === "paragraph" && from === start && OWN_LINE.test(value),
    );
  const before = hasBefore && needsOwnLine(0) ? "\n" : "";
  const after = hasAfter && needsOwnLine(text.lastIndexOf("\n") + 1) ? "\n" : "";
  return { text: before + text + after, spans: shiftSpans(spans, before.length) };
}
