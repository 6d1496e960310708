# A restored admin honoured a link twice

**How it showed.** `access/restored_admin_honours_link_twice`: a link that had been used let in a second key.

**Cause.** Its use was recorded only in the home, and the backup took that back.

**Fix.** The home's records [know when they are a copy](restored_home_serves_the_removed.md), and every link that was open in it then counts as used.

**Cost.** After a restoration, or a move to another disk, unused links must be sent again. Their holders are told that the link was used.

**Test.** `invitations::restoring_a_backup_voids_the_links_that_were_open_in_it`. Seen to fail on the earlier program.

**Attack.** A second engineer read the code and reran the story. A third put back the one record alone, [which went unnoticed](older_invitations_honour_a_link_twice.md).
