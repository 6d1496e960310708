# A copy of a restored home took the other key

**How it showed.** An independent test of the fixes to access, in `wrong/copy_of_a_restored_home_takes_the_other_key`. The copy had the key of a sealed first start.

**Cause.** With no dossier, [the later key wins](sealed_backup_with_no_dossier_loses_to_a_first_start.md). Both stayed in place, and copying gave them new ages.

**Fix.** The sealed key is moved to `replaced-key-N` when the restored one is first used.

**Cost.** A home that is copied before any use is still judged by its files' ages. Both keys are kept.

**Test.** `keys::a_key_that_is_put_back_after_a_sealed_first_start_moves_the_sealed_one_aside`.
