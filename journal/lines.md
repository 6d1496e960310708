# Lines

## The problem

A line's style is on the newline before it. A change by position cannot say which of two newlines it means, and each way in chose for itself: the editor took the one before a
styled line, an import the one before a line that followed words, and `edit` and a restored version whichever they were given. So a style passed to a neighbour, a sentence joined a colleague's new clause in
about half of all trials, and lists ran 1, 5, 6, 7. Three searches guessed afterwards at what had happened, and each fix to one of them made [another case worse](bugs/whole_lines_that_go_astray.md).

## The options

A model of Fugue compared three against an oracle of intent, on 111,009 pairs of edits to four or five lines, moves included. These are the outcomes that were wrong and unmarked.

| Design | Apart | One builds on an excluded edit |
|---|---|---|
| As it was | 7,278 | 16,305 |
| Styles on characters, and every writer takes the newline after | 6,595 | 19,178 |
| A head for life, records, and lines that sort last | 96 | 495 |

The second only mirrors the bugs: Fugue puts typing straight after its left neighbour, so only the newline before stays with a line's words. We built the third, as [the format](../docs/MERGING.md#lines) has it.

## On the engine

`check/paragraphs/` is that oracle on real replicas, without moves, which have their own. An outcome is right if the intents give it in some order; any mark counts. `make test` plays a fiftieth, and `SEEDS=50` all.
"Before" signs each change by characters and each style on its newline, on the present engine, so it has the new marks for numbers and is if anything too kind.

| Wrong and unmarked, of those played | Before, on a tenth | After | After: wrong but marked | Right but marked |
|---|---|---|---|---|
| Two edits, apart | 338 of 5,858 | 6 of 57,654 | 3,168 | 2,081 |
| The same, one excluded | 0 of 5,858 | 0 of 57,654 | 0 | 0 |
| One builds on an excluded edit | 312 of 5,807 | 175 of 57,126 | 1,763 | 642 |
| Three edits | 128 of 1,200 | 10 of 12,000 | 1,512 | 975 |
| The same, one excluded | 65 of 1,200 | 14 of 12,000 | 596 | 386 |

People who took turns got what they meant, and no mark, in 28,800 edits. The first run left 24 pairs unmarked, of which 18 styled the first line while another was added above it; those are now marked.
In the last six, two people drop all the lines between them, and the blank that is left keeps a style. The tests let those pass. The other rows have [since](#work-on-top-of-an-excluded-edit) come down to the same.
A home that 0.1.0 had styled and edited apart gave the same digest and the same mark afterwards.

## What the model had not foreseen

- **A style over a range gave every letter a value.** Comparisons, copies and the editor's guess for each keystroke would all have had to ignore that, and ignoring it in general would have changed the digest of stored documents. So a new kind of growth says "heads alone".
- **Records first signed before their deletion.** A revocation *since* the deletion would have kept them, and a first line would have lost its style. They now follow it. But colleagues' logs name the deletion and not the record, so every test of who saw what goes back to the deletion.
- **A line that hangs elsewhere inherits other emphases** than the editor guessed. Enter at the end of a bold last line would have ended the bold. The plan compares both places, and signs the difference.
- **Typing that waited in a browser, and an exported folder, are changes to an older text.** The function therefore takes any version, or a list of characters. The folder's own rules for anchors went.
- **A dropped range covers a colleague's new line.** That made a first line homeless for no reason, so a record does not drop an insertion of lines that it had not seen.
- **An unconfirmed edit was recognised by matching its letters to the operations.** Those now differ, so the edit is planned again, and matched to that.
- **Restoring excluded work** lost the first line's style, until it signed the records again. Every single action is now excluded, restored and compared.
- **A choice typed a dropped line again at the end of the line above,** where a colleague's new sentence was its sibling, so their ids put that sentence in the wrong clause half the time.
  Signing it as whole lines would have cured that, but a colleague's new clause could then part the retyped start of the line from the words that had survived in it. The newline now hangs just after the hidden head that it stands for, and so does one that an undo types.
  Its only sibling there is typing at the very start of that line, which is a change to the sentence in dispute.

A keystroke with no newline reads no formats, except at position 0 of a document that has a `lead`. One with a newline sweeps the document's formats once, as telling the editor of any format already did. That was not timed.

## Work on top of an excluded edit

The 199 outcomes that were wrong and unmarked in the last three rows had six causes.

| Cause | Now |
|---|---|
| Whoever added a line above the first signed that line's style again on its new head, and so made an excluded style their own | **Right.** The new head lies within the line's own format, so nothing is signed. A blank line, or one styled on its head alone, has no such range: that is a dispute over its style, as is a copy that is already stored. |
| Deleting a line between two blank ones took the lower blank's head, and restyled the upper to stand for it | **Right.** The styles that come with the change say which blank is meant. |
| Enter twice within a line, the first excluded, left the line broken. So did a join across a dropped blank line that came back. | Marked as words under another's head. Both were excused by exceptions that were too wide. |
| One deleted newline beside two blank lines is the same change whichever was meant, so no program can know | A new mark, `lines/spacing.rs`, which offers a blank line more or fewer |
| A blank line that was made the first, or given a new head, has no words that could be found astray | The same mark, or a dispute if only its style was lost |
| Typing at the end of a line, before one new line, came out under a colleague's new blank one | Marked as words under another's head |

With `SEEDS=50` no outcome that leaves any text is wrong and unmarked, and the tests now allow none. The first form of the new mark took every line added above the first for a blank one, and made 1,300 needless marks more.
A mark ends when it is chosen, or when someone who no longer sees the excluded edit changes the lines there. No text or style that is stored reads differently.

## Three edits

Twelve times as many triples, 288,000, found fourteen more stories, of which twelve led to the second and the last two rows. In the two that were thought to be left nobody is excluded: a line is added below one that a colleague joins upwards, or restyles
along with a joined one, and has the style that its author saw. The oracle wants the style that it would have inherited in turn. Each person has what they typed, so those were left.

That count was wrong. Run again with `SEEDS=600`, the triples with an exclusion were clean, but 19 of the 144,000 without one were wrong and unmarked.

| Stories | What happened | Now |
|---|---|---|
| 1 | Ann adds a clause, and then a sentence to the one above, while Ben adds a clause there too. Her sentence hung from her new head, so it followed his line and joined it. | **Right.** It hangs beside her line, and so before both. That replaced the mark for the same story with a blank line. |
| 7 | A line is joined to one that a colleague drops. An edit by someone who had seen only the dropping was taken to settle the mark. | Marked until someone has seen the join too |
| 3 | Two people split a line alike while a third joins it upwards | As all three typed it. The oracle moves the blank line that the splits leave, so the long run still reports these. |
| 4 | A new line keeps the style that its author saw | The one with a test is [marked](last-missed-marks.md) |
| 1 | The same, beside a joined line that is then dropped | Not played again |
| 3 | A blank line is added below the first, and the first is dropped by two people, or by one while another types in it. The blank line is lost. | Marked where two drop it; the other was not played again. It is the first line's shared newline again. |

## Not cured

- **The first line.** *n* lines have *n* − 1 newlines, so some two lines must share one. Whoever drops the first line deletes the second's head. If a colleague drops the second, or adds a line before it, a newline is left at the top.
  Giving the second line its ending instead only moves the clash one line down. Hiding a leading newline by rule would cure it, but visibility would then depend on a format, in the snapshot, past versions and the search for collisions. It is marked.
  An added line needs its newline before it if the second line is dropped, and after it if the first is, so no merge that only orders characters can serve both. Before this design, a line that was typed at the start of the second with its ending survived the first case and not the other.
  A second check found that none of the three wordings on offer kept both changes: they brought the first line back, lost the new one, or left it run in. The blank line's mark now puts its newline where it is missing, and settles the mark on the sentence that ran together.
- **Marked, since either may be meant:** a start that two new clauses both take or that is lost, a sub-clause whose clause is dropped or parted from it, a clause added among items that are being indented, and a line added above a first line that is made a heading.
- A stored document keeps its text and styles. Its marks for a paragraph that a numbering missed are now found by other rules. Those first missed the unnumbered half of a list's last item, which is marked again.
