// What Enter does outside a table.

import { MapMode, StateField } from "@codemirror/state";
import { nextStyle, PLAIN } from "../format/styles";
import { deletable } from "./bounds";
import { command, currentLine, formatting, stepOut } from "./commands";
import { showFormatting, styleOf, styleSpan } from "./state";

/**
 * Where the line ends at whose end the user put the cursor, if they did. A cursor stays before whatever a
 * colleague types at it, so that their words do not interleave, but Enter there would cut that sentence in two.
 */
export const lineEnd = StateField.define<number | null>({
  create: () => null,
  update(end, transaction) {
    const { changes, effects, selection, newDoc, newSelection } = transaction;
    const moved = end === null ? end : changes.mapPos(end, 1, MapMode.TrackAfter);
    if (!selection || effects.some((it) => it.is(showFormatting))) return moved;
    const { empty, head } = newSelection.main;
    if (empty && head === newDoc.lineAt(head).to) return head;
    return ["input.type", "delete"].some((it) => transaction.isUserEvent(it)) ? moved : null;
  },
});

/** Splits a paragraph. On an empty item or quotation it ends that instead. */
export const newParagraph = command((state) => {
  const line = currentLine(state);
  const range =
    state.field(lineEnd) === null ? state.selection.main : { from: line.to, to: line.to };
  const style = styleOf(state, line);
  const isEmpty = range.from === range.to && !line.length && !/picture|break/.test(style.kind);
  if (isEmpty && (style.kind !== "plain" || style.indent)) return stepOut(state, line, style);
  const [{ from, to }, ...others] = deletable(state, range, " ");
  // Of whole lines, the ending that is spared is break enough.
  if (to < range.to && !others.length)
    return { changes: { from, to }, selection: { anchor: from + 1 }, userEvent: "input" };
  const keepsText = to < state.doc.lineAt(to).to;
  const isTitle = style.kind === "heading" || style.kind === "picture";
  const isPushedDown = isTitle && from === line.from && keepsText;
  const goesOn = isPushedDown || (style.kind === "heading" && keepsText);
  const spans = [styleSpan(from + 1, goesOn ? style : nextStyle(style))];
  if (isPushedDown) spans.push(styleSpan(from, PLAIN));
  const changes = [{ from, to, insert: "\n" }, ...others];
  return { changes, selection: { anchor: from + 1 }, ...formatting(spans), userEvent: "input" };
});
