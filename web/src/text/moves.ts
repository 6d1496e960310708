// A move is a cut and a paste in one edit. A colleague's keys that cross it belong in the paste.

import { ChangeSet, type ChangeSpec, type Text } from "@codemirror/state";
import { REFERENCE_SIGN } from "../format/references";
import { NOTE_SIGN } from "../format/styles";

/** Fewer letters than this may be like others by chance. */
export const FEWEST_MOVED_UNITS = 8;

/** Some words of a text, and where an edit has put them. */
interface Move {
  from: number;
  to: number;
  pastedAt: number;
  isWholeLines: boolean;
}

/**
 * For two changes to one text, what brings theirs along with the words that ours moves. It applies once both
 * have, with ours first where they meet. Otherwise their keys would be left at the cut, in another clause.
 */
export function bringAlong(text: Text, ours: ChangeSet, theirs: ChangeSet): ChangeSet | undefined {
  const [moves, repairs] = [movesIn(text, ours), [] as ChangeSpec[]];
  if (!moves.length) return;
  const [theirsAfter, oursAfter] = [theirs.map(ours), ours.map(theirs, true)];
  const both = theirsAfter.apply(ours.apply(text));
  theirs.iterChanges((from, to, start, _end, keys) => {
    const move = moves.find((it) =>
      it.isWholeLines ? it.from <= from && to <= it.to : it.from < from && to < it.to,
    );
    if (!move || keys.lines > 1 || text.lineAt(from).to < to) return;
    // A sign means nothing without its format, which is not known yet. It stays behind, and is marked.
    if ([NOTE_SIGN, REFERENCE_SIGN].some((it) => keys.toString().includes(it))) return;
    const left = oursAfter.mapPos(start, 1);
    const pasted = theirsAfter.mapPos(move.pastedAt + 1, -1) - 1 - move.from;
    if (both.sliceString(left, left + keys.length) !== keys.toString()) return;
    repairs.push(
      { from: left, to: left + keys.length },
      { from: pasted + from, to: pasted + to, insert: keys },
    );
  });
  return ChangeSet.of(repairs, theirsAfter.newLength);
}

function movesIn(text: Text, changes: ChangeSet): Move[] {
  const [cuts, pastes] = [[] as number[][], [] as [words: string, at: number][]];
  changes.iterChanges((from, to, start, _end, inserted) => {
    if (!inserted.length) cuts.push([from, to]);
    else if (from === to) pastes.push(trimmed(inserted.toString(), start));
  });
  if (!pastes.length) return [];
  return cuts.flatMap(([start, end]) => {
    const [words, from] = trimmed(text.sliceString(start, end), start);
    const [to, [paste, rival]] = [from + words.length, pastes.filter(([it]) => it === words)];
    const isWholeLines = text.lineAt(from).from === from && text.lineAt(to).to === to;
    const isTelling = words.length >= (isWholeLines ? 1 : FEWEST_MOVED_UNITS);
    return paste && !rival && isTelling ? [{ from, to, pastedAt: paste[1], isWholeLines }] : [];
  });
}

/** Lines are cut with the line feed on one side, and may be pasted with that on the other. */
function trimmed(words: string, at: number): [words: string, at: number] {
  return [words.replace(/^\n|\n$/g, ""), at + Number(words.startsWith("\n"))];
}
