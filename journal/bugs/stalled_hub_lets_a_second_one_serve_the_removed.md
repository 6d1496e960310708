# A stalled hub let a second one serve the removed

**Found by** an independent test of hubs.

**How it showed.** A removal was left at two hubs. One lost its disk and the other stalled. Ben gave up on that one, and left new text for the removed man at the first.

**Cause.** A hub that had just lost its disk counted as having been heard.

**Fix.** There, text waits until the other listed hubs have been heard, or every other admin has posted again (`wipe.rs`). Reports and word of the user's own removals still go, so two admins do not wait for each other.

**Cost.** With one hub wiped and the other silent, work waits for the admins, and `sync` says so. The silent hub may be gone for good, so that ends after an hour. A removal is still missed if it outlasts that, or had reached only the silent hub.

**Test.** The story of this name.
