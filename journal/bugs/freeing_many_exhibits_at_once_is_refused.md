# Freeing many exhibits at once was refused

**Found by** an independent test of exhibits.

**How it showed.** Of sixty `--free` commands, many said that no connected colleague held the file.

**Cause.** A holder refuses a peer's seventeenth stream, and the asker took that to mean that it lacked the file.

**Fix.** A peer frees four at a time, and the rest wait their turn.

**Cost.** None for one at a time.

**Test.** `testing/stories/run stops/freeing_many_exhibits_at_once_is_refused`
