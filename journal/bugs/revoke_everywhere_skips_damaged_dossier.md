# `revoke --everywhere` skipped a damaged dossier

**How it showed.** `access/revoke_everywhere_skips_damaged_dossier`: it succeeded, and the person stayed a member where their grant was lost.

**Cause.** A dossier was passed over if its roster lacked the person.

**Fix.** A copy that is incomplete, unreadable, or may lack a permission operation is listed as not done. The command removes them from the rest, and fails.

**Cost.** It fails until that copy is mended, even if they never were a member there.

**Test.** `soundness::removing_someone_everywhere_fails_where_the_copy_cannot_tell_who_is_a_member`. Seen to fail on the earlier program.

**Attack.** A second engineer tried a dossier that cannot be opened at all. It held: `soundness::removing_someone_everywhere_fails_where_the_copy_cannot_be_read`.
