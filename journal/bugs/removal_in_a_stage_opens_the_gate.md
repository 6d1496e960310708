# A removal in a stage did not keep the gate shut (fixed)

**How it showed.** By [reading](../breaking-the-hub-link.md#only-read). A history with over 1 MiB of permissions is posted in stages, whose notices went with their packs in an ordinary post. That raises no alarm, and word does not list it.
If the poster was cut off between stages, a laptop's gate opened though a removal was at the hub.

**The fix.** A stage's notices go first, in an urgent post of their own. The visit remembers that, and posts the stage's packs next.

**Test.** `word::a_removal_with_a_poster_who_is_cut_off_between_stages_is_not_missed`, in the mailbox's suite.
