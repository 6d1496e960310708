// Moving paragraphs up and down by keyboard. An item goes with those under it, and passes its neighbour whole.

import type { EditorState } from "@codemirror/state";
import { shiftSpans, type Span } from "../format/formatting";
import { indentOf, isItem, PLAIN, type Style } from "../format/styles";
import { command, formatting } from "./commands";
import { formattingOf, styleOf, styleSpan } from "./state";

/** The numbers of the first and last of some lines. */
type Lines = [first: number, last: number];

/** Moves the selected paragraphs past the one above them, or the one below. */
export function movePast(direction: -1 | 1) {
  return command((state) => {
    const { doc, selection } = state;
    const { from, to, anchor, head } = selection.main;
    const first = doc.lineAt(from).number;
    const own = withSubItems(state, [first, doc.lineAt(Math.max(from, to - 1)).number]);
    const other = neighbour(state, own, direction);
    if (!other) return {};
    const [[start, end], [otherStart, otherEnd]] = [own, other].map(([first, last]) => [
      doc.line(first).from,
      doc.line(last).to,
    ]);
    const text = doc.sliceString(start, end);
    const distance = direction * (otherEnd - otherStart + 1);
    const changes =
      direction < 0
        ? [
            { from: otherStart, insert: `${text}\n` },
            { from: start - 1, to: end },
          ]
        : [
            { from: start, to: end + 1 },
            { from: otherEnd, insert: `\n${text}` },
          ];
    const styles = swappedStyles(styleAt(state, own[0]), styleAt(state, other[0]));
    const spans: Span[] = [
      ...shiftSpans(formattingOf(state).spans(start + 1, end + 1), distance),
      styleSpan(start + distance, styles[0]),
      styleSpan(otherStart - direction * (text.length + 1), styles[1]),
    ];
    const moved = (position: number) => Math.min(position + distance, doc.length);
    return {
      changes,
      selection: { anchor: moved(anchor), head: moved(head) },
      ...formatting(spans),
    };
  });
}

function styleAt(state: EditorState, line: number): Style {
  return styleOf(state, state.doc.line(line));
}

/** A clause's later paragraphs are deeper than the clause, and not as deep as its sub-clauses. */
function depthAt(state: EditorState, line: number): number {
  const style = line >= 1 && line <= state.doc.lines ? styleAt(state, line) : PLAIN;
  return isItem(style) ? style.depth : indentOf(style) - 0.5;
}

/** Some lines, with all that is under the items among them. */
function withSubItems(state: EditorState, [first, last]: Lines): Lines {
  let depth = Infinity;
  for (let line = last; line >= first && depthAt(state, line) >= 0; line--)
    if (isItem(styleAt(state, line))) depth = Math.min(depth, depthAt(state, line));
  while (depthAt(state, last + 1) > depth) last++;
  return [first, last];
}

/** What some lines would pass. A row stays in its table, others pass that whole, and footnotes stay put. */
function neighbour(state: EditorState, [first, last]: Lines, direction: -1 | 1): Lines | undefined {
  const kindAt = (line: number) =>
    line >= 1 && line <= state.doc.lines ? styleAt(state, line).kind : undefined;
  const near = direction < 0 ? first - 1 : last + 1;
  const [ownKind, kind] = [kindAt(near - direction), kindAt(near)];
  if (!kind || kind === "note" || ownKind === "note" || (ownKind === "row" && kind !== "row"))
    return;
  const kinds = Array.from({ length: last - first + 1 }, (_, index) => kindAt(first + index));
  const rear = direction < 0 ? last : first;
  const splitsTable = kindAt(rear) === "row" && kindAt(rear - direction) === "row";
  if (kinds.some((it) => it !== "row") && (splitsTable || ownKind === "row")) return;
  const depth = Math.ceil(depthAt(state, first));
  let far = near;
  if (kind === "row" && ownKind !== "row")
    while (kindAt(far + direction) === "row") far += direction;
  else if (direction < 0) while (depthAt(state, far) > depth && depthAt(state, far - 1) >= 0) far--;
  else if (depthAt(state, near) >= depth) [, far] = withSubItems(state, [near, near]);
  return direction < 0 ? [far, near] : [near, far];
}

/** The number at which a list starts belongs to its place, and not to the item that stood there. */
function swappedStyles(own: Style, other: Style): [Style, Style] {
  if (own.kind !== "number" || other.kind !== "number" || own.depth !== other.depth)
    return [own, other];
  return [other, own];
}
