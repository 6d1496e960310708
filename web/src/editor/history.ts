// Undo and redo of one's own edits, with their formatting, among those of colleagues.
//
// CodeMirror's history lives in one editor's state, and misplaces positions that lie in text which an
// undo will bring back. This one is kept while other documents are open, and its spans are exact.

import {
  Annotation,
  type ChangeDesc,
  ChangeSet,
  type EditorSelection,
  type EditorState,
  type Transaction,
} from "@codemirror/state";
import { mapSpans, type Span } from "../format/formatting";
import { formatted, formattingOf, styleOf, wantFormats } from "./state";

const DEPTH = 500;
/** Keystrokes that are closer together than this are undone together. */
const BURST_MS = 500;

type Direction = "undo" | "redo";
const replayed = Annotation.define<Direction>();

/** What takes one edit back. */
interface Entry {
  changes: ChangeSet;
  /** These and the selection are in the text that the changes lead to. */
  spans: Span[];
  selection: EditorSelection;
  /** Takes back a choice of wording, which the peer carried out. */
  takeBack?: () => void;
  /** The changes by others that the entries beneath have yet to be moved past. */
  owed?: ChangeDesc;
  /** Whether someone else has written within or beside what it would delete. */
  isBuiltOn?: boolean;
}

export class History {
  private readonly stacks: Record<Direction, Entry[]> = { undo: [], redo: [] };
  private lastTypedAt = -Infinity;

  get isEmpty(): boolean {
    return !this.stacks.undo.length && !this.stacks.redo.length;
  }

  /** Takes note of an edit that was made here. */
  record(transaction: Transaction) {
    const [entry, direction] = [inverseOf(transaction), transaction.annotation(replayed)];
    const stack = direction === "undo" ? this.stacks.redo : this.stacks.undo;
    if (!direction) this.stacks.redo = [];
    const isKeystroke = transaction.isUserEvent("input.type") || transaction.isUserEvent("delete");
    const isInBurst = performance.now() - this.lastTypedAt < BURST_MS;
    const isComposing =
      transaction.isUserEvent("input.type.compose") &&
      !transaction.isUserEvent("input.type.compose.start");
    this.lastTypedAt = isKeystroke ? performance.now() : -Infinity;

    const top = stack.at(-1);
    if (top && isKeystroke && (isInBurst || isComposing) && adjoins(transaction.changes, top)) {
      top.spans = [...mapSpans(entry.spans, top.changes), ...top.spans];
      top.changes = entry.changes.compose(top.changes);
    } else if (stack.push(entry) > DEPTH) stack.shift();
  }

  /** Adds a step that changes nothing here, and whose undoing calls `takeBack`. */
  recordChoice({ doc, selection }: EditorState, takeBack: () => void) {
    this.stacks.undo.push({ changes: ChangeSet.empty(doc.length), spans: [], selection, takeBack });
  }

  /** Takes note of somebody else's change. */
  map(theirs: ChangeDesc) {
    for (const stack of Object.values(this.stacks)) mapTop(stack, theirs);
  }

  /** Says whether it could be done, which it cannot if that would garble what a colleague wrote. */
  replay(direction: Direction, state: EditorState, dispatch: (it: Transaction) => void): boolean {
    const stack = this.stacks[direction];
    const entry = state.readOnly ? undefined : stack.at(-1);
    if (!entry) return true;
    if (entry.isBuiltOn && removesPartition(state, entry.changes)) return false;
    stack.pop();
    const { changes, spans, selection, takeBack, owed } = entry;
    if (owed) mapTop(stack, owed);
    if (takeBack) takeBack();
    else if (changes.empty && !spans.length) return this.replay(direction, state, dispatch);
    else {
      const [effects, annotations] = [wantFormats.of(spans), replayed.of(direction)];
      const replay = { changes, effects, selection, annotations, scrollIntoView: true };
      dispatch(state.update({ ...replay, filter: false }));
    }
    return true;
  }
}

function inverseOf({ changes, startState, state }: Transaction): Entry {
  const [before, inverse] = [formattingOf(startState), changes.invert(startState.doc)];
  const overwritten = mapSpans(state.field(formatted).set, inverse);
  const spans = overwritten.flatMap(({ attribute, from, to }) =>
    before.spans(from, to, [attribute]),
  );
  changes.iterChangedRanges((from, to) => {
    for (const span of before.spans(from + 1, to + 1)) spans.push(span);
  });
  return { changes: inverse, spans, selection: startState.selection };
}

function mapTop(stack: Entry[], theirs: ChangeDesc) {
  const top = stack.at(-1);
  if (!top) return;
  const beneath = theirs.mapDesc(top.changes, true);
  theirs.iterChangedRanges((from, to, start, end) => {
    top.isBuiltOn ||= start < end && !!top.changes.touchesRange(from, to);
  });
  top.changes = top.changes.map(theirs);
  top.spans = mapSpans(top.spans, beneath);
  top.selection = top.selection.map(beneath);
  top.owed = top.owed?.composeDesc(beneath) ?? beneath;
}

/** Whether some changes take the rule from between two cells, or the end of a line from between two words. */
function removesPartition(state: EditorState, changes: ChangeSet): boolean {
  let removes = false;
  const result = changes.apply(state.doc);
  changes.iterChanges((from, to, start, end) => {
    const [gone, line] = [state.sliceDoc(from, to), state.doc.lineAt(from)];
    const joinsCells = gone.split("\n")[0].includes("\t") && styleOf(state, line).kind === "row";
    const joinsWords =
      start && start === end && /^\S\S$/.test(result.sliceString(start - 1, end + 1));
    removes ||= joinsCells || (!!joinsWords && /[\t\n]/.test(gone));
  });
  return removes;
}

function adjoins(changes: ChangeDesc, top: Entry): boolean {
  let touches = false;
  changes.iterChangedRanges((from, to) => (touches ||= !!top.changes.touchesRange(from, to)));
  return touches;
}
