// What matters only on paper and in Word: where a page ends, and what stands at the top of each.

import { PLAIN } from "../format/styles";
import { command, currentLine, formatting } from "./commands";
import { styleOf, styleSpan } from "./state";

/** Goes to the header, which is added if there is none. */
export const editHeader = command((state) => {
  const first = state.doc.line(1);
  const style = styleOf(state, first);
  if (style.kind === "header") return { selection: { anchor: first.to } };
  const spans = [styleSpan(0, { kind: "header" }), styleSpan(1, style)];
  return { changes: { from: 0, insert: "\n" }, selection: { anchor: 0 }, ...formatting(spans) };
});

/** Ends the page above the cursor's paragraph if the cursor is at its start, and otherwise below it. */
export const insertPageBreak = command((state) => {
  const [line, { from }] = [currentLine(state), state.selection.main];
  const isAbove = from === line.from;
  const [at, isLast] = [isAbove ? line.from : line.to, line.to === state.doc.length];
  const insert = !isAbove && isLast ? "\n\n" : "\n";
  const spans = [styleSpan(isAbove ? at : at + 1, { kind: "break" })];
  if (isAbove) spans.push(styleSpan(at + 1, styleOf(state, line)));
  else if (isLast) spans.push(styleSpan(at + 2, PLAIN));
  const selection = { anchor: at + (isAbove ? 1 : 2) };
  return { changes: { from: at, insert }, selection, ...formatting(spans) };
});
