# Claims and tangles

**Problem.** Three rounds of fixes had not made merged lines safe. A wording was a patch on the merged text, mended afterwards by likeness, so where
several people moved, deleted and changed neighbouring lines, *Use this* could leave a clause doubled, empty or garbled, with no mark. We knew from random
stories with unique words, and from reordering real lists in the editor.

**Decision.** Mark by who saw what, and offer only what somebody had.

- A change that crosses a *claim* of text is marked, however the result reads (`collision/claims.rs`). It is found sentence by sentence with the other losses, so a survey keeps it up as operations arrive.
- Marks that are about whole lines become one card, a *tangle* (`collision/tangles/`). It grows along notes of moves and claims, and compares no text. Each wording is one side's
  own version of those lines, filled out with every change that touches none of that side's.
- A line that ends in ":", ";", "; and" or "; or" ends a sentence. A choice that version 0.3 made for the whole list still settles each item (`former_sentences.rs`).

## The model

A word-level model of this design failed 4 random stories in 6,000. Three were traced:

| Failure | Cause | Cure |
|---|---|---|
| Two lines ran together | Typing at the end of a line hung from the head of an added line, and so followed a colleague's line there | Hang it beside such lines, as the engine already does |
| Deleted words came back | A later edit that had seen one of two deletions answered it, and the paste of the other came afterwards | Only what has seen both of a pair answers it, as in the engine |
| A choice dropped a sentence | The judge: an exclusion had taken it earlier, and it was waiting on another card | Count the words on other cards |

With those cures 2 of the same 6,000 still fail, and are not traced. Both have a choice among joined lines, with a paste or a restored version beside it.

## In the engine

`drafting.rs` has three people edit, move, meet, choose and undo at random, in sentences, lists and rows, with a style for each line. Wrong stories in 1,000, as each cause was removed:

| After | Wrong |
|---|---|
| The model's rules, ported (72 in 600 stories) | 120 |
| A note that only guesses at a rewording shows both lines, and removes neither; the stories' clauses were also made less alike | 72 |
| A line's head is no part of its first sentence, and every line has its own | 45 |
| The newline that a line gets when another is put above it is no change to that line | 26 |
| A choice answers no mark that its own edits signed for a neighbour | 9 |
| A mark that someone settled later does not make its author a chooser | 2 |
| An undo may split a retyped line in two | 0 |

The model has no first line: every line there has a head. Most of the engine's failures were the ways in which the first line has none.

## What failed

- **Tangles for everything.** In prose that several people have shredded letter by letter, whole lines are a worse card than sentences, and five tests said so. A tangle is made only where a line
  is recorded as dropped, or is claimed. One move beside one change keeps the card of [moved lines](moved-lines.md), which also keeps what the mover wrote since.
- **Restored work.** Whoever restores has seen the merged text, so no version is the first author's. Giving each restored character back to that author worked for plain cases, but where it missed a
  deletion the tangle took over a mark and offered nothing for it. That is worse than before, so restored work keeps the cards of its sentences. It needs a record of which edit each restored one repeats.
- **Deleting the guessing.** So `vetting`, `written_lines`, `other_lines`, `relocation` and `strays` are all still needed. The detection of dropped lines was sound, and was not replaced by claims.
- **Naming every mark that a choice signed.** Some were for the collision in the next line, which the choice then settled unseen.
- **Judging a witness only by changes within a sentence** marked sentences that nobody had changed. Asking it only where several people changed the inside cured that, but was taken out again while `GET /collisions` was over its cost in the fuzzer's corpus. It was [cured at the author's end](last-missed-marks.md) instead.

## Cost

A tangle only describes marks that the survey found. Each line is read once for each list, and beyond 64 lines, 128 K characters or 16 sides the sentences keep their own cards. So a hostile
author can turn one card into several, and can remove none. A claim is charged by its length, and is judged on the sentence's budget: one that cannot be afforded is marked.

## It broke the main job

`wrong/main_job_at_full_size` showed its views after 35 and 54 s, where ten are promised. No smaller test noticed. Once any line of a dossier had been dropped, sides were worked out for every marked sentence that crossed a
newline, though only lines with a record of a drop, a move or a claim ever get such a card. That record is now looked for first. `collisions` on the story's dossier, with the same 5,368 marks, went from 26 s in an
optimized build to 3.4 s in `dev`, once each on a busy machine. Sides are still found at each listing, so a dossier with thousands of open marks on *dropped* lines would be slow.

## Marks, before and after

On 302 sessions of random edits to prose (`every_sentence_was_seen_by_someone_or_is_marked`) there are 190 marks, 18 of them needless, both before and after. Typing in different sentences
still gets none. Items of one list no longer share a mark. The editing traces were not counted.

## Still wrong

See [the next round](sound-wordings.md), which cured the stories that failed here, and says what is left.
