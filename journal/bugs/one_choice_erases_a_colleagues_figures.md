# One choice erased a colleague's figures from other cards

**How it showed.** Ann moved two neighbouring clauses while Ben changed a figure in each. His digits stayed behind and got a third card. Once that was used, the others offered "3 days" and "£,000" as his.

**Who found it.** An independent test of merging.

**Cause.** Each move was asked alone whether its remains explained a sentence, so the remains of two explained nothing. The third card's deletion was then [taken for a part of Ben's wording](deleting_stray_digits_makes_a_card_misquote.md).

**Fix.** A sentence is held against the old places of all moves together (`OldPlaces` in `moved_lines/stale.rs`), and the choice of each move that has a part in it answers it.

**Cost.** One more pass over the disputed moves.

**Test.** `clauses_that_were_moved_one_by_one_have_a_card_each_and_settle_in_any_order` in `moved_lines/quoting.rs`: two and three clauses, every order, and each of three people choosing.
