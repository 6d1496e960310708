// Setting the direction of paragraphs and cells.

import type { Span } from "../format/formatting";
import { runsLeftward } from "../text/direction";
import { command, formatting } from "./commands";
import { formattingOf } from "./state";
import { cellsOf } from "./tables";

/** Turns the first selected line or cell round, and has the others run the same way. */
export const reverseDirection = command((state) => {
  const { from, to } = state.selection.main;
  const [first, last] = [from, Math.max(from, to - 1)].map((it) => state.doc.lineAt(it).number);
  const lines = Array.from({ length: last - first + 1 }, (_, nth) => state.doc.line(first + nth));
  const parts = lines
    .flatMap((line) => cellsOf(state, line) ?? [line])
    .filter((it) => it.from < it.to && it.from <= to && it.to >= from);
  if (!parts.length) return;
  const [lead] = parts;
  const own = runsLeftward(state.sliceDoc(lead.from, lead.to)) ? "rtl" : "ltr";
  const value =
    (formattingOf(state).direction(lead.from, lead.to) ?? own) === "rtl" ? "ltr" : "rtl";
  return formatting(
    parts.map((it): Span => ({ attribute: "direction", from: it.from + 1, to: it.to + 1, value })),
  );
});
