// Referring to a clause, and what each reference now reads.

import type { EditorState, StateCommand } from "@codemirror/state";
import type { Formatting, Span } from "../format/formatting";
import {
  anchoredLines,
  anchorFor,
  citation,
  type Reference,
  REFERENCE_SIGN,
  spellReference,
} from "../format/references";
import type { Stretch } from "./bounds";
import { command, formatting } from "./commands";
import { explain, formattingOf, numbering } from "./state";

const known = new WeakMap<Formatting, Map<string, number>>();

function anchors(state: EditorState): Map<string, number> {
  const own = formattingOf(state);
  if (!known.has(own)) known.set(own, anchoredLines(state.doc, own));
  return known.get(own)!;
}

export function lineReferred(state: EditorState, { anchor }: Reference): number {
  return anchors(state).get(anchor) ?? 0;
}

export function readingOf(state: EditorState, reference: Reference): string {
  return citation(numbering(state).clauses.get(lineReferred(state, reference)), reference.isShort);
}

/** The anchors that some words would still have if some ranges were deleted. No copy of those words may have them too. */
export function anchorsOutside(state: EditorState, ...gone: Stretch[]): Set<string> {
  const { anchor } = formattingOf(state).runs;
  const all: { from: number; to: number; value: string }[] = [];
  state
    .changes(gone.map(({ from, to }) => ({ from, to })))
    .iterGaps((at, _now, length) => all.push(...anchor.between(at + 1, at + length + 1)));
  const hasWords = (it: Stretch) => state.sliceDoc(it.from - 1, it.to - 1).trim();
  return new Set(all.filter((it) => it.value && hasWords(it)).map(({ value }) => value));
}

export interface Target {
  line: number;
  citation: string;
  words: string;
}

/** The clauses that can be referred to. */
export function targetsIn(state: EditorState): Target[] {
  return [...numbering(state).clauses]
    .map(([line, it]) => ({ line, citation: citation(it), words: state.doc.line(line).text }))
    .filter(({ words }) => words.trim());
}

/** Puts a reference at the cursor. Colleagues may have moved its clause since that was chosen. */
export function insertReference(chosen: Target): StateCommand {
  return command((state) => {
    const alike = targetsIn(state).filter(({ words }) => words === chosen.words);
    const target =
      alike.length === 1 ? alike[0] : alike.find((it) => it.citation === chosen.citation);
    if (!target)
      return {
        effects: explain.of(
          "Nothing was added, since that clause has just changed. Choose it again.",
        ),
      };
    const [{ to }, line] = [state.selection.main, state.doc.line(target.line)];
    const changes = state.changes({ from: to, insert: REFERENCE_SIGN });
    const [old] = [...anchors(state)].find(([, it]) => it === line.number) ?? [];
    const anchor = old ?? anchorFor(line.text, anchors(state));
    const value = spellReference({ anchor, isShort: false });
    const spans: Span[] = [{ attribute: "link", from: to + 1, to: to + 2, value }];
    const [from, end] = [line.from, line.to].map((it) => changes.mapPos(it) + 1);
    if (!old) spans.push({ attribute: "anchor", from, to: end, value: anchor });
    return { changes, selection: { anchor: to + 1 }, ...formatting(spans) };
  });
}
