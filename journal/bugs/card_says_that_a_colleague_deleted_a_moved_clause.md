# A card says that a colleague deleted a moved clause

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann moves two clauses whose figures Ben changes. He types in one before both are settled. A further card then says that he had deleted it.

**Cause.** Probably that the other clause's stray digits begin its sentence, so his typing signs a mark with a side that never saw the copy.

**Test.** The story `wrong/card_says_that_a_colleague_deleted_a_moved_clause`.
