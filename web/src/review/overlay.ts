// Suggested lines are not in the document, so a command among them is run on the text as it would be with them.

import type { EditorState, StateCommand, Transaction } from "@codemirror/state";
import { formatted, wantFormats } from "../editor/state";
import { shiftSpans } from "../format/formatting";
import { lineStyles, type Proposal, retype, spansWithin } from "./proposal";

/** What a command would do with the cursor among a proposal's words, if it applies there. */
export function tryAmong(state: EditorState, it: Proposal, caret: number, command: StateCommand) {
  const { from, to, insert, spans } = it;
  const overlaid = state.update({
    changes: { from, to, insert },
    selection: { anchor: from + caret },
    effects: wantFormats.of(shiftSpans(spans, from)),
    filter: false,
  });
  let done: Transaction | undefined;
  command({ state: overlaid.state, dispatch: (transaction) => (done = transaction) });
  return done;
}

/** The proposal after such a command, unless that has changed something outside it. */
export function foldedInto(state: EditorState, old: Proposal, done: Transaction) {
  const { from, to, insert, spans } = old;
  const it: Proposal = { from, to, insert, spans };
  let isWithin = true;
  done.changes.iterChanges((first, last, start, _end, inserted) => {
    isWithin &&= from <= first && last <= from + insert.length;
    if (isWithin) retype(it, start - from, start - from + last - first, inserted.toString());
  });
  const [end, { set }] = [from + it.insert.length, done.state.field(formatted)];
  const hasOwnHead = it.insert.includes("\n") && state.doc.lineAt(from).from === from;
  if (!isWithin || set.some((span) => span.from < from + Number(!hasOwnHead) || span.to > end + 1))
    return;
  const looks = [...it.spans, ...spansWithin(set, from, end)];
  it.spans = looks
    .filter(({ attribute }) => attribute !== "paragraph")
    .concat(lineStyles(state, done.state, { from, to, start: from, end }));
  return it;
}
