# `revoke --everywhere` failed for a gap that could hide no grant

**How it showed.** An independent test of the fixes to access, in `stops/revoke_everywhere_fails_after_a_sync_with_every_colleague`. It told a dossier's only admin to ask an admin.

**Cause.** Any gap at a hub failed the command.

**Fix.** A gap counts only if someone else could have granted. One that `accept-loss` has given up is only a caution.

**Cost.** None. Where there is another admin or trustee, a direct sync still does not end the gap.

**Test.** That story.
