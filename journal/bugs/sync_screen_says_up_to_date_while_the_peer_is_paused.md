# The Sync screen said "Up to date" while the peer was paused

**Found by** an independent test of disks and backups.

**How it showed.** It went on showing the last status that it was given.

**Cause.** It asked whether the connection was open, and not whether the peer answered.

**Fix.** While the peer does not answer, the screen says so, and claims nothing.

**Cost.** None seen.

**Test.** The story `wrong/sync_screen_says_up_to_date_while_the_peer_is_paused`. It failed before.
