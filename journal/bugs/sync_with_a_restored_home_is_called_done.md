# A sync with a restored home was called done

**Found by** the audit's storms, in 3 of 149.

**How it showed.** `sync --with` a colleague succeeded, though his restored home had kept all its work back.

**Cause.** That was noticed only by the digests, and those may differ once either side has had news from elsewhere. One keystroke during the sync was enough.

**Fix.** Such news excuses no difference from a copy that says that it is incomplete (`session/member/agreement.rs`).

**Cost.** While others type, a sync with such a copy fails even if it has nothing to send.

**Test.** `disks::a_sync_with_a_restored_copy_that_keeps_its_work_back_is_not_done`.
