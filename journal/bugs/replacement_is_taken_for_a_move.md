# A replacement was unmarked if a like clause had just been retyped

**How it showed.** In the promise check. Ann deleted one of two clauses that differ by a word. Ben, apart, retyped the other, and then replaced hers in other words. His retyped clause was marked, and the replacement was not.

**Cause.** A guess took away a mark. His cut of her clause was noted as a move to the one that he had retyped, and once a move offered her deletion anywhere, [the replacement](replaced_sentence_undoes_a_deletion.md) was not marked.
Two mistakes made such guesses common. A cut that had been matched with any paste was compared no further, so that paste went to the next likest cut. And a like clause could pass for the copy though it was pasted with the cut one.

**Fix.** A replacement is marked whatever the notes say, unless it is itself the copy or the copy is exact. Only an exact paste ends the search for a cut's copy, and a copy must be younger than its source.

**Cost.** Whoever rewords or types out a clause elsewhere, and writes a new one in its place, gets two marks if a colleague deleted it. That holds in old histories too. A new clause that is like the cut one is still marked needlessly.

**Test.** `a_replacement_is_marked_though_its_author_has_just_retyped_a_like_clause` in the core's `losses.rs`, which was expected to fail and [had to be rewritten](../changed-tests.md), and `the_true_copy_is_marked_though_a_like_clause_was_first_taken_for_it` in `untraced.rs`.

**A tester's attack.** Only moves and replacements in turn were tried, with no like clause. A moved copy that is then replaced in other words is unmarked.
