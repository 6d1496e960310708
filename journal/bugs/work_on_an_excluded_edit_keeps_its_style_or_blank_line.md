# Work on an excluded edit kept its style or blank line, and choices misplaced lines

**Who found it.** The oracles of whole lines and of moved lines.

**How it showed.** A first line kept an excluded number, and blank lines came or went, unmarked. A clause that a choice brought back took a colleague's sentence from the one above. Undoing a choice left the formats that it had carried.

**Cause.** [The journal of lines](../lines.md#work-on-top-of-an-excluded-edit) has each cause. An undo took back only text.

**Fix.** Those given there, among them a mark for a doubtful blank line. An undo also formats the text as if the choice's formats had never been signed.

**Cost.** Stored documents can show the new mark. Listing marks reads a document once more.

**Test.** `a_first_line_loses_an_excluded_number_although_a_line_was_added_above_it`, `a_clause_that_a_choice_brings_back_takes_no_sentence_from_the_one_above` and `undo_takes_back_the_formats_that_the_choice_carried`.
