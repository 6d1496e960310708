# Each pack visits every branch (open)

**How it showed.** [The cost fuzzer](../cost-fuzzer.md#the-worst-that-remains) found that many branches, and then many small packs, cost their product. For 1,024 of each, deciding grew with the power 1.5.

**Cause.** To find the new branches, deciding stepped over all the old ones. Storing and serving a pack also take a step or two for each branch: a `Cut` has a number for each, and is made or compared whole.

**Fix.** Deciding goes straight to the new branches. It costs nothing.

**Still open.** Storing grows with the power 1.2, and takes 8 ms for those 1,024 packs. Serving was last measured at 1.8, and 0.1 s. Only the quota on forks bounds them. Nothing was built for those: it would need a sparse `Cut`.

**Test.** `packs_are_decided_in_proportion_to_their_size_however_many_forks_there_are` in the cost fuzzer's `corpus.rs`. The one after it, of storing, is expected to fail.

**Attack.** A second engineer only ran the whole corpus again. It passes, and storing still fails as expected.
