# A move from a copied home was called left at the hub

**How it showed.** An independent test of the fixes to access, in `wrong/move_from_a_copied_home_is_called_left_at_the_hub`. Nothing was left, and nobody could join.

**Cause.** The new dossier [waits until the old has listened](move_from_a_restored_home_serves_the_removed.md), but `sync` visited only the new one's mailbox, and did not report the wait.

**Fix.** It first visits the hubs of the dossier that is awaited. If the wait outlasts that, it says that the work is held back.

**Cost.** One more visit for each `sync` while the wait lasts.

**Test.** That story.
