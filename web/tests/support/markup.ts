// Random changes to random documents, and what accepting them should give.

import { ChangeSet } from "@codemirror/state";
import { type RichText, shiftSpans, type Span } from "../../src/format/formatting";
import { formattingIn, type Tracked } from "../../src/review/differences";
import { textOf } from "../../src/text/units";
import { dice } from "./dice";
import { paragraphsIn, spell } from "./formatted";

const STYLES = ["", "", "heading 2", "quote", "bullet 0", "number 0", "number 0"];

export const spelt = (rich: RichText) => spell(paragraphsIn(rich));

const styled = (slot: number, value: string): Span => ({
  attribute: "paragraph",
  from: slot,
  to: slot + 1,
  value,
});

/** Six lines, of which two may be a table, each with a change of some kind or none. */
export function markedUp(seed: number): { old: RichText; changes: Tracked[] } {
  const [roll, changes, spans] = [dice(seed), [] as Tracked[], [] as Span[]];
  const [table, style] = [roll(8), () => STYLES[roll(STYLES.length)]];
  const isRow = (line: number) => line === table || line === table + 1;
  let text = "";
  for (let line = 0; line < 6; line++) {
    const [from, own] = [text.length + Number(line > 0), isRow(line) ? "row" : style()];
    text += `${line ? "\n" : ""}Clause ${line}${isRow(line) ? "\t" : " "}binds 🌊 here.`;
    spans.push(styled(from, own));
    if (!roll(3)) spans.push({ attribute: "italic", from: from + 1, to: from + 7, value: "1" });
    const [to, word, bold] = [text.length, from + 9, { attribute: "bold", value: "1" } as const];
    const [added, next] = isRow(line) ? [`New\t${line}`, "row"] : [`New ${line}.`, style()];
    const kinds: ([number, number, string, Span[]] | false)[] = [
      [word, word + 5, "frees", []],
      [word, word, "never ", [{ ...bold, from: 1, to: 6 }]],
      [word, word + 6, "", []],
      [word, word + 5, "binds", [{ ...bold, from: 1, to: 6 }]],
      [to, to, `\n${added}`, [styled(1, next)]],
      line % 2 === 1 && [from - 1, to, "", []],
      !isRow(line) && !line && [0, 0, "Top.\n", [styled(0, next), styled(5, own)]],
      !isRow(line) && [word, word, "\n", [styled(1, next)]],
      !isRow(line) && !isRow(line - 1) && line % 2 === 1 && [from - 1, from, " ", []],
      !isRow(line) && next !== own && [from, from + 6, "Clause", [styled(0, next)]],
    ];
    const kind = kinds[roll(kinds.length + 3)];
    const by = { name: ["Ben", "Cy"][seed % 2], at_s: 1_700_000_000 };
    if (kind) changes.push({ from: kind[0], to: kind[1], insert: kind[2], spans: kind[3], by });
  }
  return { old: { text, spans }, changes };
}

export function accepting(old: RichText, all: Tracked[]): RichText {
  const edits = all.filter(({ from, to, insert }) => old.text.slice(from, to) !== insert);
  const specs = edits.map(({ from, to, insert }) => ({ from, to, insert: textOf(insert) }));
  const changes = ChangeSet.of(specs, old.text.length);
  const text = changes.apply(textOf(old.text)).toString();
  let growth = 0;
  const given = all.flatMap(({ from, to, insert, spans }) => {
    const moved = shiftSpans(spans, from + growth);
    growth += insert.length - (to - from);
    return moved;
  });
  const spans = formattingIn(old)
    .map(changes)
    .set(given)
    .spans(0, text.length + 1);
  return { text, spans: spans.filter(({ value }) => value) };
}
