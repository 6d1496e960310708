# A retyped clause lost its mark with its start

**How it showed.** Ben deleted a clause that Ann had cut and typed out elsewhere. Nothing was marked if she replaced its first 64 characters, or just its number, "1.2".

**Cause.** [The search for the rest of the copy](typed_copy_loses_its_mark.md) ends at a bound or at any stop, and the copy was then taken to be gone.

**Fix.** A typed copy is known to be gone only if the next letter that shows was there before it. Otherwise the deletion is marked at the old place.

**Cost.** The copy must then be deleted by hand. If it has been, and newer text follows it, the mark is needless.

**Test.** `a_clause_that_was_typed_out_again_stays_marked_whatever_is_done_to_its_start` in the core's `bounds.rs`, which failed first, and the one after it.

**Attack.** The first word was deleted, changed or retyped, and then thirty sentences were put before the copy, or it was moved again. [Moving it cleared the mark](typed_copy_moved_again.md).
