// What the toolbar and the shortcuts do to characters and paragraphs.

import type { EditorState, Line, StateCommand, TransactionSpec } from "@codemirror/state";
import { EMPHASES, type Emphasis, ON, type Span } from "../format/formatting";
import type { Numbered } from "../format/numbering";
import { referenceAt } from "../format/references";
import { withStartsPassedOn } from "../format/starts";
import {
  DEEPEST,
  indented,
  indentOf,
  isInList,
  isItem,
  type Item,
  PLAIN,
  type Style,
} from "../format/styles";
import {
  emphasisAt,
  explain,
  formatted,
  formattingOf,
  numbering,
  styleOf,
  styleSpan,
  wantFormats,
  wantNext,
} from "./state";

/** A command that does what `plan` returns, if it returns anything and the text may be changed. */
export function command(plan: (state: EditorState) => TransactionSpec | undefined): StateCommand {
  return ({ state, dispatch }) => {
    const planned = state.readOnly ? undefined : plan(state);
    if (planned) dispatch(state.update({ scrollIntoView: true, ...planned }));
    return !!planned;
  };
}

/** Whether a table can take a line's place, and nothing is lost. */
export function isVacant(state: EditorState, line: Line): boolean {
  return !line.length && !["picture", "note"].includes(styleOf(state, line).kind);
}

export function formatting(spans: Span[]): TransactionSpec {
  return { effects: wantFormats.of(spans) };
}

/** Whether all of the selection has an emphasis, or else whatever is typed next will. */
export function hasEmphasis(state: EditorState, emphasis: Emphasis): boolean {
  const { from, to, empty } = state.selection.main;
  if (empty) return !!emphasisAt(state, emphasis, from, to);
  const stretches = formattingOf(state).runs[emphasis].between(from + 1, to + 1);
  const isBreak = (from: number, to: number) => /^\n+$/.test(state.sliceDoc(from - 1, to - 1));
  return (
    stretches.some((it) => it.value) && stretches.every((it) => it.value || isBreak(it.from, it.to))
  );
}

export function toggleEmphasis(attribute: Emphasis): StateCommand {
  return command((state) => {
    const [{ from, to, empty }, value] = [
      state.selection.main,
      hasEmphasis(state, attribute) ? "" : ON,
    ];
    return empty
      ? { effects: wantNext.of({ ...state.field(formatted).next, [attribute]: value }) }
      : formatting([{ attribute, from: from + 1, to: to + 1, value }]);
  });
}

export const clearFormatting = command((state) => {
  const { from, to, empty } = state.selection.main;
  if (empty) return { effects: wantNext.of(Object.fromEntries(EMPHASES.map((it) => [it, ""]))) };
  const links = formattingOf(state).spans(from + 1, to + 1, ["link"]);
  const emphases = EMPHASES.map((attribute) => ({ attribute, from: from + 1, to: to + 1 }));
  const cleared = [...emphases, ...links.filter(({ value }) => !referenceAt(value))];
  return formatting(cleared.map((it) => ({ ...it, value: "" })));
});

/** The link at the cursor or around the selection, or else the selection with no address. */
export function linkAt(state: EditorState): { from: number; to: number; address: string } {
  const { from, to } = state.selection.main;
  const line = state.doc.lineAt(from);
  const link = formattingOf(state)
    .runs.link.between(line.from + 1, line.to + 1)
    .find((it) => it.value && it.from <= from + 1 && to + 1 <= it.to);
  return link && !referenceAt(link.value)
    ? { from: link.from - 1, to: link.to - 1, address: link.value }
    : { from, to, address: "" };
}

/** An empty address removes the link. With nothing selected, `words` are inserted to carry it. */
export function setLink(address: string, words: string): StateCommand {
  return command((state) => {
    const { from, to } = linkAt(state);
    const insert = from === to ? words : "";
    const end = to + insert.length;
    const link: Span = { attribute: "link", from: from + 1, to: end + 1, value: address };
    return { changes: { from, insert }, selection: { anchor: end }, ...formatting([link]) };
  });
}

/** The line in which the selection starts. */
export function currentLine(state: EditorState): Line {
  return state.doc.lineAt(state.selection.main.from);
}

/** Gives each selected paragraph a style. Footnotes keep theirs unless they are selected alone, and rows and pictures do always. */
function restyle(state: EditorState, change: (style: Style, index: number) => Style) {
  const { from, to } = state.selection.main;
  const [first, last] = [from, Math.max(from, to - 1)].map((it) => state.doc.lineAt(it).number);
  const lines = Array.from({ length: last - first + 1 }, (_, index) =>
    state.doc.line(first + index),
  );
  const kindOf = (line: Line) => styleOf(state, line).kind;
  const free = lines.filter((it) => kindOf(it) !== "row" && kindOf(it) !== "picture");
  const prose = free.filter((it) => kindOf(it) !== "note");
  const changed = prose.length ? prose : free;
  const fixed = kindOf(lines[0]) === "row" ? "cell" : "caption";
  const refusal = `Nothing was changed. A ${fixed} cannot be a list, a heading or a quotation.`;
  if (!changed.length) return { effects: explain.of(refusal) };
  const styles = changed.map((line, index) =>
    styleSpan(line.from, change(styleOf(state, line), index)),
  );
  return formatting(withStartsPassedOn(state.doc, formattingOf(state), styles));
}

export function setStyle(style: Style): StateCommand {
  return command((state) => restyle(state, () => style));
}

export function toggleStyle(kind: "bullet" | "number" | "quote"): StateCommand {
  return command((state) => {
    const isOn = styleOf(state, currentLine(state)).kind === kind;
    return restyle(state, (old) => {
      if (isOn) return PLAIN;
      if (kind === "quote") return { kind };
      const depth = isItem(old) ? old.depth : Math.max(0, indentOf(old) - 1);
      return likeItsLevel(state, { kind, depth });
    });
  });
}

/** Moves list items in or out. An outermost item that is moved out leaves its list. */
export function indent(by: 1 | -1): StateCommand {
  const move = (state: EditorState, style: Style): Style => {
    if (!isItem(style)) return indentOf(style) ? indented(indentOf(style) + by) : style;
    return atDepth(state, style, Math.min(DEEPEST, style.depth + by));
  };
  return command((state) =>
    isInList(styleOf(state, currentLine(state)))
      ? restyle(state, (it) => move(state, it))
      : undefined,
  );
}

/** An item that carries on after a gap does so at any depth, or the lists around it would start again. */
function atDepth(state: EditorState, item: Item, depth: number): Style {
  if (depth < 0) return PLAIN;
  if (depth === item.depth) return item;
  const keepsStart = item.kind === "number" && item.start === "+";
  return likeItsLevel(state, keepsStart ? { ...item, depth } : { kind: item.kind, depth });
}

/** The lines of the numbered items at some depth, in the list at the cursor as far as its clauses count on. */
function levelAt(state: EditorState, depth: number): number[] {
  const [own, lines] = [currentLine(state).number, [] as number[]];
  for (const [line, clause] of numbering(state).clauses) {
    const beginsList = !clause.depth && clause.number === 1;
    if (beginsList && line > own) break;
    if (beginsList) lines.length = 0;
    if (clause.depth === depth) lines.push(line);
  }
  return lines;
}

/** An item that comes to a level at the cursor is dotted if the nearest there is. */
function likeItsLevel(state: EditorState, item: Item): Item {
  if (item.kind !== "number") return item;
  const lines = levelAt(state, item.depth);
  const nearest = lines.findLast((it) => it <= currentLine(state).number) ?? lines[0];
  return { ...item, isDotted: numbering(state).clauses.get(nearest)?.isDotted };
}

/** Numbers all of the cursor's level as 4.2, or as (b) again. */
export const toggleDots = command((state) => {
  const own = styleOf(state, currentLine(state));
  if (own.kind !== "number" || !own.depth) return;
  const lines = levelAt(state, own.depth).map((it) => state.doc.line(it));
  return formatting(
    lines.map((it) =>
      styleSpan(it.from, { ...(styleOf(state, it) as Numbered), isDotted: !own.isDotted }),
    ),
  );
});

/** Has the first selected item start at a number, or carry on from the list before. */
export function startNumbering(start: number | "+"): StateCommand {
  return command((state) =>
    restyle(state, (style, index) =>
      style.kind === "number" && !index ? { ...style, start } : style,
    ),
  );
}

/** Backspace at the start of an item, a quotation or a caption removes its style before any text. */
export const removeStyle = command((state) => {
  const [{ from, empty }, line] = [state.selection.main, currentLine(state)];
  const style = styleOf(state, line);
  const isSetOff = isInList(style) || /quote|picture|break/.test(style.kind);
  const isDue = empty && from === line.from && (isSetOff || (!from && style.kind !== "plain"));
  return isDue ? stepOut(state, line, style) : undefined;
});

/** Moves an item out by one level, and makes any other paragraph plain. */
export function stepOut(state: EditorState, line: Line, style: Style): TransactionSpec {
  return formatting([
    styleSpan(line.from, isItem(style) ? atDepth(state, style, style.depth - 1) : PLAIN),
  ]);
}
