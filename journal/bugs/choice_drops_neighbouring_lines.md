# A choice dropped neighbouring lines

**Who found it.** The check that plays random work on three laptops (`work_at_random`). A test of sorted lists had shown one case.

**How it showed.** Choosing a wording dropped a line that a colleague had added beside the disputed one. In a list of long lines with no stops it undid all that anyone else had done: 66 of 300 stories lost a line. Restoring a line beside a colleague's made a needless mark, whose only wording deleted it.

**Cause.** A wording was all of the marked text as one person had it, and a list with verbs was one sentence.

**Fix.** Whole lines that a side has not changed are offered as they stand (`other_lines.rs`). Three lines that begin with capitals and have no stop are a list even with verbs, and their moves are noted item by item. Restoring whole lines beside others is no merge.

**Cost.** Wrapped prose of three lines that all begin with capitals, and that never comes to a stop, is judged line by line.

**Test.** `a_correction_is_carried_into_a_sorted_list_of_long_lines_without_stops`.

## Checking a wording by its outcome

That left 83 of the check's 1,500 dense stories ending with a clause lost, doubled or garbled. The causes were many: two people moving one line, a new line taken for a rewording, and a
restorer's own reading of the merged text. Each rule that was tried for one of them cured some seeds and left others.

**Fix.** `written_lines.rs` works out which line each letter was written in, from how each author left it. A restorer vouches for nothing. `vetting.rs` then checks what a wording would leave,
however it was arrived at, and mends it. A line that two people moved, and that still stands twice once its cards are settled, gets a card of its own (`twice_moved.rs`), unless both were kept on purpose.

**Wrong turns.** Pairing restored letters with their originals by position failed wherever hidden text lay between them. Trusting every note of a move offered to delete a merely similar line, so both must begin alike.
Vetting wrapped prose line by line dropped honest wordings, so it is left alone. With no bound, `cat` took minutes on a megabyte in one line.

**Cost.** A card that spans lines is read once more for each side, up to 32 K characters in all. A larger one is offered unvetted.

**Tests.** `whichever_wordings_of_two_people_are_chosen_each_clause_stands_once` and `a_clause_that_two_people_move_and_a_third_changes_ends_up_in_one_place`.

**Not cured.** About one dense story in seventy still ends wrongly, nearly all with three people. Most have two lines run together at the top, which the cards of whole moved lines do not vet, or an edit
that was made in a line while it held a stray figure, and so vouches for it. Refusing such a witness would also drop words that someone had chosen to keep. So
`whichever_wordings_are_chosen_each_clause_stands_once` is still expected to fail.

**Since then.** Lines in dispute now have [one card](../tangles.md), whose wordings are each side's own version. It is still open for excluded work that has been restored.
