# One stream that was never read had 81 MB queued

**How it showed.** `protocol::a_removed_reader_who_never_reads_has_little_queued_for_him`.

**Cause.** The send queue counted a pull of a megabyte as four kilobytes.

**Fix.** Lists of names and of notices are counted by their size.

**Cost.** None.

**Test.** The one that showed it.

**Attack.** Another engineer had sixty readers send offers and read nothing. Their queues stayed small, but [what they had sent did not](unread_bytes_are_outside_the_budget.md). By reading only: what is on its way to a member who stops confirming it, up to 8 MiB for each connection, is bounded by his sponsor's budget of serving and not by the budget of memory.
