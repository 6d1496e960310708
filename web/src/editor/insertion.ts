// Where pasted or dropped text goes, so that the text around it keeps its columns and its numbers.

import type { ChangeSpec, EditorState, Line, TransactionSpec } from "@codemirror/state";
import { ATTRIBUTES, type RichText, shiftSpans, type Span } from "../format/formatting";
import { styledLines } from "../format/numbering";
import { indentOf, isItem, PLAIN, parseStyle, spellStyle, type Style } from "../format/styles";
import { breaksIn, deletable, type Stretch } from "./bounds";
import { formattingOf, numbering, styleOf, styleSpan, wantFormats } from "./state";
import { cellsOf } from "./tables";

/** The styles of the paragraphs that never run into the words beside them. */
const OWN_LINE = /^(number|row|note|picture)/;
/** Those that cannot be made part of a footnote. */
const BODY_ONLY = /^(number|row|picture)/;

export interface Insertion {
  spec: Omit<Replacement, "changes"> & { changes: ChangeSpec };
  /** What the user should be told of how it went in. */
  cautions: string[];
}

/** Puts formatted text in place of a range, or beside the row that it would have split. `notes` are those that come with it. */
export function insertion(
  state: EditorState,
  from: number,
  to: number,
  rich: RichText,
  notes?: RichText,
): Insertion {
  const gone = deletable(state, { from, to }, rich.text);
  const isInLine = to <= state.doc.lineAt(from).to;
  if (gone.length > 1 && !(isInLine && rich.text.includes("\t")))
    return acrossBounds(state, gone, rich);
  const end = isInLine ? to : gone[0].to;
  const { spec, cautions } = (isInRow(state, from, end) ? intoRow : intoText)(
    state,
    from,
    end,
    rich,
  );
  return { spec, cautions: [...cautions, ...cautionsOnNotes(state, from, rich, spec, notes)] };
}

/** Cells take the place of as many in the same shape. Anything else goes in where the emptied stretches begin. */
function acrossBounds(state: EditorState, gone: Stretch[], rich: RichText): Insertion {
  const [{ from }, { to }] = [gone[0], gone.at(-1)!];
  const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  // A copy of parts of rows is filled up with empty cells.
  const [lead, trail] = [state.sliceDoc(first.from, from), state.sliceDoc(to, last.to)].map(
    breaksIn,
  );
  const isFilled = rich.text.startsWith(lead) && rich.text.endsWith(trail);
  const forms = [sliceOf(rich, 0, rich.text.replace(/\n$/, "").length)];
  if (isFilled) forms.push(sliceOf(rich, lead.length, rich.text.length - trail.length));
  const fitting = forms.find(({ text }) => breaksIn(text) === breaksIn(state.sliceDoc(from, to)));
  if (fitting) {
    const styles = Array.from(fitting.text.matchAll(/\n/g), ({ index }, nth) =>
      styleSpan(index + 1, styleOf(state, state.doc.line(first.number + nth + 1))),
    );
    const spans = [...fitting.spans.filter((it) => it.attribute !== "paragraph"), ...styles];
    const effects = [
      wantFormats.of([...unformatted(from, fitting.text), ...shiftSpans(spans, from)]),
    ];
    const [changes, anchor] = [{ from, to, insert: fitting.text }, from + fitting.text.length];
    return {
      spec: { changes, selection: { anchor }, effects, scrollIntoView: true },
      cautions: [],
    };
  }
  const emptied = state.update({ changes: gone, filter: false });
  const { spec, cautions } = insertion(emptied.state, from, from, rich);
  const changes = emptied.changes.compose(emptied.state.changes(spec.changes));
  return { spec: { ...spec, changes }, cautions };
}

function sliceOf({ text, spans }: RichText, from: number, to: number): RichText {
  const cut = spans.map((it) => ({
    ...it,
    from: Math.max(it.from, from + 1),
    to: Math.min(it.to, to + 1),
  }));
  return {
    text: text.slice(from, to),
    spans: shiftSpans(
      cut.filter((it) => it.from < it.to),
      -from,
    ),
  };
}

/** What clears a text that is put at a position of all formatting. */
function unformatted(at: number, { length }: string): Span[] {
  return ATTRIBUTES.map((attribute) => ({
    attribute,
    from: at + 1,
    to: at + length + 1,
    value: "",
  }));
}

function cautionsOnNotes(
  state: EditorState,
  at: number,
  { text, spans }: RichText,
  spec: TransactionSpec,
  notes?: RichText,
): string[] {
  const cautions = [];
  const isInNote =
    styleOf(state, state.doc.lineAt(at)).kind === "note" && !goesAbove(state, at, at, text);
  if (isInNote && spans.some((it) => it.attribute === "paragraph" && BODY_ONLY.test(it.value)))
    cautions.push(
      "A footnote cannot hold numbered items, rows or pictures, so those are part of the main text.",
    );
  const references = spans.filter((it) => it.attribute === "note" && it.value);
  if (!references.length) return cautions;
  const after = state.update(spec).state;
  const styles = new Set(
    styledLines(after.doc, formattingOf(after)).map(([, it]) => spellStyle(it)),
  );
  for (const { value } of notes?.spans ?? []) styles.add(value);
  if (references.some(({ value }) => !styles.has(`note ${value}`)))
    cautions.push(
      "It refers to a footnote whose text was left out. Copy that along with it, or add the footnote again.",
    );
  return cautions;
}

function intoText(state: EditorState, from: number, to: number, rich: RichText): Insertion {
  const spec = replacement(state, from, to, rich);
  const told = losesItsNumber(state, from, to, rich, spec)
    ? ["It is numbered as part of the list that it joined."]
    : [];
  const caution = "The numbers of the items after it have changed.";
  return { spec, cautions: renumbers(state, to, spec) ? [...told, caution] : told };
}

/** Whether some text is whole lines that go in above a line, and so takes nothing of that line's style. */
export function goesAbove(state: EditorState, from: number, to: number, text: string): boolean {
  const line = state.doc.lineAt(from);
  return from === to && from === line.from && line.length > 0 && text.endsWith("\n");
}

function firstStyleOf({ spans }: RichText): Style {
  return parseStyle(spans.find((it) => it.attribute === "paragraph" && !it.from)?.value ?? "");
}

/** The style of the line above a place, and that of its own line. */
function stylesAround(state: EditorState, at: number): Style[] {
  const { number } = state.doc.lineAt(at);
  return [Math.max(1, number - 1), number].map((it) => styleOf(state, state.doc.line(it)));
}

function losesItsNumber(
  state: EditorState,
  from: number,
  to: number,
  rich: RichText,
  spec: Replacement,
): boolean {
  const first = firstStyleOf(rich);
  if (first.kind !== "number" || !goesAbove(state, from, to, rich.text)) return false;
  const { items } = numbering(state.update(spec).state);
  return items.get(state.doc.lineAt(from).number) !== (first.start ?? 1);
}

/** Whether some characters would split the row that a range is in, if they went in as they are. */
export function wouldSplitRow(state: EditorState, from: number, to: number, text: string): boolean {
  const cutsRow =
    isInRow(state, from, to) ||
    (to > state.doc.lineAt(from).to && deletable(state, { from, to }, text).length > 1);
  return /[\t\n]/.test(text) && cutsRow;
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
function beside(state: EditorState, row: Line, isAbove: boolean, rich: RichText) {
  const { text, spans } = continuing(rich, { kind: "row" });
  const styled = [styleSpan(0, { kind: "row" }), ...spans];
  const at = isAbove ? row.from : row.to;
  return replacement(state, at, at, { text, spans: styled });
}

/** Gives a style to each line after the first that has none. */
function continuing({ text, spans }: RichText, style: Style): RichText {
  const styles = Array.from(text.matchAll(/\n/g), ({ index }) => styleSpan(index + 1, style));
  return { text, spans: [...styles, ...spans.filter(({ value }) => value)] };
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

type Replacement = ReturnType<typeof replacement>;

function replacement(state: EditorState, from: number, to: number, rich: RichText) {
  const [line, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
  const around = styleOf(state, line);
  const isAbove = goesAbove(state, from, to, rich.text);
  const isInNote = around.kind === "note" && !isAbove;
  const placed = isAbove || isInList(state, from, to) ? forList(state, from, rich) : rich;
  const fitted = isInNote ? forNote(placed, around) : forBody(state, from, to, placed);
  // A picture stands before its caption, as words would.
  const isCaption = around.kind === "picture" && to === line.to;
  const isAtStart = from === line.from && !isCaption;
  const apart = setApart(fitted, !isAtStart || isInNote, to < last.to);
  const isSetOff = around.kind === "quote" || indentOf(around) > 0;
  const goesOn =
    isInNote || (isSetOff && !isAbove && to <= line.to && !spellStyle(firstStyleOf(rich)));
  const { text, spans } = goesOn ? continuing(apart, around) : apart;
  const end = from + text.length;
  // The first paragraph brings its style only to the start of a line.
  const own = shiftSpans(spans, from).filter((span) => span.from > from || isAtStart);
  const wanted = [...unformatted(from, text), ...(isAbove ? [styleSpan(from, PLAIN)] : []), ...own];
  // Whatever followed on the line keeps its style.
  const lastStart = from + text.lastIndexOf("\n") + 1;
  const hasOwnStyle = own.some((span) => span.attribute === "paragraph" && span.from === from);
  const isCut = isAbove
    ? givesItsStart(around, firstStyleOf(rich))
    : lastStart > from && line.number === last.number && !hasOwnStyle;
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

/** Whether an item that is put above another takes over the number at which that one starts. */
function givesItsStart(below: Style, first: Style): boolean {
  return (
    below.kind === "number" &&
    first.kind === "number" &&
    below.depth === first.depth &&
    below.start !== undefined
  );
}

/** Whether a range is within a numbered item, and leaves some other words of its list standing. */
function isInList(state: EditorState, from: number, to: number): boolean {
  const line = state.doc.lineAt(from);
  if (to > line.to || styleOf(state, line).kind !== "number") return false;
  const beside = [line.from - 1, line.to + 1].filter((it) => it >= 0 && it <= state.doc.length);
  return (
    to - from < line.length || beside.some((it) => isItem(styleOf(state, state.doc.lineAt(it))))
  );
}

/** Items that join a list count on in it, or two clauses would have one number. */
function forList(state: EditorState, at: number, rich: RichText): RichText {
  const [first, [above, below]] = [firstStyleOf(rich), stylesAround(state, at)];
  if (first.kind !== "number" || ![above, below].some((it) => it.kind === "number")) return rich;
  const takesStart = at === state.doc.lineAt(at).from && givesItsStart(below, first);
  const style = takesStart ? below : { ...first, start: undefined };
  const others = rich.spans.filter((it) => it.attribute !== "paragraph" || it.from > 0);
  return { text: rich.text, spans: [styleSpan(0, style), ...others] };
}

/** A copy of a footnote's text that is put elsewhere is plain, or it would be more of that footnote. */
function forBody(
  state: EditorState,
  from: number,
  to: number,
  { text, spans }: RichText,
): RichText {
  const isNote = ({ attribute, value }: Span) =>
    attribute === "paragraph" && value.startsWith("note ");
  if (!spans.some(isNote)) return { text, spans };
  const staying = styledLines(state.doc, formattingOf(state)).filter(([number]) => {
    const line = state.doc.line(number);
    return line.length > 0 && (line.from < from || line.to > to);
  });
  const taken = new Set(staying.map(([, style]) => spellStyle(style)));
  for (const style of stylesAround(state, from)) taken.delete(spellStyle(style));
  return { text, spans: spans.filter((it) => !isNote(it) || !taken.has(it.value)) };
}

/**
 * A footnote would be cut off from its reference if it took the style of what is put in it. So each
 * paragraph becomes part of it, unless that is an item, a row or a picture, and so does any footnote that
 * comes without its own reference.
 */
function forNote({ text, spans }: RichText, note: Style): RichText {
  const referred = spans.filter((it) => it.attribute === "note").map((it) => `note ${it.value}`);
  const isAbsorbed = ({ attribute, value }: Span) =>
    attribute === "paragraph" &&
    (value.startsWith("note ") ? !referred.includes(value) : !BODY_ONLY.test(value));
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
