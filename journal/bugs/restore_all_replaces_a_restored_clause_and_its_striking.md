# Restoring all replaced a restored clause, and its striking

**Who found it.** An independent test of restoring.

**How it showed.** Ann and Ben each restored one clause, and she struck out its "not". Once he was excluded, `restore --all` deleted her copy and put in his.

**Cause.** The deletion that ends his restoration was taken for a correction, and carried over to her copy.

**Fix.** The copy that counts stays. Of the excluded one, only what its author changed is offered, at the same place in the other (`spare_copies.rs`). A sentence that was changed in both is marked. A restoration is told from a move by whether its author had the original as excluded.

**Cost.** An unchanged spare copy is no longer listed. Where both changed one sentence, the card does not offer the excluded person's wording of it.

**Test.** `a_spare_copy_gives_only_its_changes_to_the_copy_that_counts`, and its neighbours in `restoring_together.rs`.
