# A lost charter that needs two removed trustees cannot be repeated by syncing (open)

**How it showed.** It was admitted in [the hostile reviews](../hostile-reviews.md).

**Cause.** A removed trustee is not sent the others' copies, so each writes and votes for their own. Giving one the other's copy in a bundle gets round it.

**Fix.** Not tried. A charter's id depends on its author, so two cannot write the same one. They must be shown one copy without its past, as for [an appointment](dossier_left_with_no_admin.md).

**Cost.** None yet.

**Test.** `lost_notices::a_lost_charter_is_repeated_though_it_needs_the_votes_of_two_removed_trustees`, which is expected to fail.
