# A sentence ran from one clause into the next

**Found by** an independent test of the editor.

**How it showed.** Ann changed the rent in a clause that ended in a footnote, and Ben the deposit in the next. Both were marked, and each wording took back the other's figure. Beside a clause with no full stop, a choice added an empty clause.
A clause that was moved below a footnote lost the mover's words.

**Cause.** Where a sentence ends was guessed from punctuation, though the line's style records that it is a clause. A footnote's sign hid the stop before it.

**Fix.** [A sentence ends at every recorded item, heading and row](../recorded-clauses.md), and signs are passed over.

**Cost.** A document's styles are swept once after each change to them, and a change of style has its lines surveyed again. Nothing stored has a new form. A choice that named the joined sentence still settles its parts.

**Test.** `changes_to_neighbouring_clauses_are_not_marked_however_those_end`, `marks_follow_the_style_of_a_long_line_as_it_comes_and_goes`, and the random stories of numbered clauses. The stories
`wrong/footnote_makes_a_choice_undo_the_next_clauses_figure`, `wrong/clause_moved_below_a_footnote_loses_the_movers_words` and `wrong/choice_beside_a_clause_with_no_stop_adds_an_empty_one`.
