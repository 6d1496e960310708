# Trying to break merged text

[Claims and tangles](tangles.md), [what an import claims](import-claims.md), the cursor that follows a move, and undo were tried on real peers by someone who had not written them. Whatever failed was played on 0.3.0 too.

## What broke

| What happened | In 0.3.0 | Now |
|---|---|---|
| Ben typed a key just as Ann cut his row. It was lost, and her paste then made the next row's "Lime" into "me", with no mark. A line that she had joined to his typing lost a letter likewise. | His key joined the row above | In a table it does so again. Only a line that is still his own is carried along: `moved-clauses.test.ts` |
| Ann deleted his line "None", and his cursor jumped into her new clause "None of the parties…". | It stayed | It follows only words that stand as a paste of them would. A short line needs those that were cut with it. |
| Ben reordered a list in a file, and Ann moved a later item. The one wording was the line above with that item's first letter. | No card | The letter at which a claim was crossed is no wording: `wrong/card_offers_one_letter_of_a_moved_clause`. The card stays, and offers nothing. |
| Both moved a clause. After a choice, an undo and the other choice, its comment had no words. | It had no such card, and the comment kept its words | **Open:** `wrong/second_choice_parts_a_comment_from_its_words` |
| Both chose to bring back a deleted first line. Neither wording of the next card was right. | One of the two was | **Open:** `wrong/first_line_restored_twice_has_no_right_wording` |

A file that drops the first item of a list marks a colleague's change to the second, and the only wording offered takes that change back. That is the price of doubting labels.

## The same stories on both

Two or three laptops typed, added, dropped and moved lines of lists and paragraphs, by commands and in files. They then met and chose at random, some on two laptops at once. Every word was unique.

| In 785 stories | 0.3.0 | 0.4.0 |
|---|---|---|
| Cards | 653 | 576 |
| Stories that the judge faulted | 87 | 30 |
| Needless cards after typing in different sentences | 8 | 0 |
| Laptops that disagreed on text or cards, or a card that could not be settled | 0 | 0 |

The judge is rough: it takes a stray word that has run into another for lost, and faults a chosen wording that takes a change back. Keys order the wordings, so the two programs did not always make the same choice. Ten stories were faulted only in 0.4.0.

With `CHOOSES=1`, 3 of 24 stories of `drafting-at-random.test.ts` went wrong after a choice, before these fixes, and 5 in 0.3.0. One of the three lost a whole clause, and is not traced.

## What held

- 16 random runs of nine edits in a list, with a table and a footnote below it, were undone to the first text with no mark. In half of them a colleague typed elsewhere.
- Twelve ordinary imports into a list, with comments or beside a colleague's changes, left no mark.
- Excluding a mover left both remaining laptops the same card as in 0.3.0.
- The cursor followed a moved row, numbered clause and footnote, and a cut that was undone.
- The cards of a tangle and of an import, and the list of tracked changes, read well on screen. The import's card is headed "1 sentence that nobody wrote", though its importer did.
