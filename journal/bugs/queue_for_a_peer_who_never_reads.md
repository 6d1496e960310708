# One stream that was never read had 81 MB queued

**How it showed.** `protocol::a_removed_reader_who_never_reads_has_little_queued_for_him`.

**Cause.** The send queue counted a pull of a megabyte as four kilobytes.

**Fix.** Lists of names and of notices are counted by their size.

**Cost.** None.

**Test.** The one that showed it.
