# Moved lines

**The problem.** To the merge a move is a deletion and an unrelated insertion. [Notes of moved sentences](collisions.md) marked the copy, but each knew of one sentence and of no newline. When Ann moved a clause
and Ben changed a figure, there were two marks, and choosing his wording at both left an empty numbered clause. A sub-clause or a sentence that he added stayed at the old place, a comment pointed into
another clause, and a line of under eight letters was never followed.

**The decision.** An author whose paste is exactly whole lines that they cut signs one note of those lines, read from their own log, so the editor, `edit` and imports need say nothing. The source is read as if
uncut, its changes are merged into the copy word by word, and one choice applies them and clears the old place. [The format](../docs/MERGING.md#collisions) has the rules.

## Options

| | Why not |
|---|---|
| A real move operation | It would need no choice. But reading order would no longer be Fugue's, positions would need a second index that changes with verdicts, and formats, comments and sentences would stop being intervals. Not built. |
| Replace the whole copy by the source, as the first design said | It deletes whatever the mover has written in the clause since, and everyone's authorship of the words that nobody changed. Not built. |
| Merge by sentence | A sentence that the mover appends cannot be told from the end of the last one, since the space before it is new too. Not built. |
| Sign no notes of sentences for moved lines | Joins, a copy that has been broken up, and a spent budget would each need a mark of their own. With both notes the old marks stand wherever the new one offers nothing, and stored moves read as they did. It costs a note for each sentence, as before. |
| **Merge by word, over the marks of sentences** | Chosen. The wording can be a sentence that nobody typed, but a person reads it before it is applied. Two colleagues' changes to one word are offered apart. |

## The counts

`moved_lines/oracle.rs` plays every move of one to three lines against everything that a colleague can do to five lines, in three documents, on the real engine. An outcome is right if doing the two in some order gives the same
lines and styles. `SEEDS=20` plays all 8,200 pairs.

| | Right | Right after one choice | All there after one for each line | Marked at the top | Marked number | Marked join | Wrong and unmarked |
|---|---|---|---|---|---|---|---|
| Apart | 3,992 | 2,793 | 16 | 1,033 | 263 | 103 | 0 |
| Apart, and either is excluded | 8,200 | 0 | 0 | 0 | 0 | 0 | 0 |
| Ben builds on the move, which is excluded | 4,327 | 2,619 | 0 | 1,163 | 0 | 91 | 0 |

A marked number is a sub-clause that has been parted from its clause, or a line that two edits have left within a list. Those marks belong to lines in general, and some are on text that is right.
"At the top" are pairs in which someone changes which line is the first, and the other does so too, or adds, styles or types there. Any change to the words of a first clause that is moved, and any sub-clause under it, takes one choice.

## What failed

- **Excluded moves were thought to need only a mark.** With none of their own, 117 of 410 sampled pairs were wrong and unmarked: a clause that Ben moved on stood twice, and his heading or deletion vanished. They are now read the other way round.
  Not every replica holds an excluded note, so whoever changes a copy first records having seen the note, which puts it in the past of an edit that counts.
- **"Keep it as it reads" cleared everything at the old place.** When Ben had moved a clause in among Ann's, that deleted his clause: in one pair four of five lines went. Whole lines now stay unless a wording takes them along.
- **A clause that is put back where it was** has Ben's words run into its own end. They counted as already there, and were then cleared. The existing test of random choices found that.
- **Reading each recent cut at every save** made the test of a clause that is moved many times run for minutes. A cut is now read only if one of its lines was just pasted, and the search for its neighbours has a bound.
- **Only the copy was outlined.** Until the choice, what Ben typed shows at the old place, run into the line above: "renewed once.60". A second check on real peers found that unmarked. A mark now lists what is left behind in its document, and the editor outlines that too.
- Undo first typed all that was left behind as one insertion under the undoer's name, which then read as a rival wording. Each piece now hangs from its original, and is known by that.

## Not cured

- If Ann makes another line the first, Ben then drops, moves or displaces it, and Ann is excluded, a blank line can be left. His edit relied on a newline that only hers had hidden or made.
  At first 109 such pairs were unmarked. A blank line is now marked if a record names its head as dropped, or if that head was made for an excluded first line, and that covers all 109.
- A join across the edge of moved lines keeps the marks of its sentences. Nobody can say where the joined line belongs.
- Notes are put in order by the mover's editor alone. After `edit`, an import, a choice, or two people's footnotes at once, each note has its right number but they may be listed out of order. If every page reordered them by itself, each would be there twice.
- Undoing the choice leaves the formats that it gave to words which it kept.
- The search for costly histories signs no notes of moves. Only `a_flood_of_true_notes_uses_up_only_its_authors_steps` and the test of false notes beside it try the budget, and neither counts its reads.
