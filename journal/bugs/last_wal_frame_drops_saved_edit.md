# A flipped bit at the end of the write-ahead log dropped a saved edit

**How it showed.** `lost/last_wal_frame_drops_saved_edit`: after a crash, one flipped bit or lost sector in the last frame dropped
an edit that was reported saved, and `verify` passed.

**Cause.** SQLite takes the first bad frame for the end. Nothing outside the write-ahead log said that there should be more.

**Fix.** After each commit, and before the answer, the log's end is written to `records/ID.mark` (`log/acknowledged.rs`). A log
that ends short of the mark, or of any intact end that its write-ahead log holds, is salvaged. What is found is kept, and what is
missing below the mark is reported.

**Cost.** A second sync for each save, of 20 bytes written in place, and a file for each log. If the mark cannot be written the
edit is still saved, and the mark is emptied.

**Test.** `acknowledged::a_saved_write_survives_any_flipped_bit_in_the_header_of_its_last_frame` and
`a_saved_write_is_kept_or_reported_whichever_sector_is_lost_and_wherever_the_wal_is_cut`, in the store. Only the story was seen to
fail without the fix. The older tests of flipped bytes put a log back before each flip, and now put its mark back too: without
that they are a rollback, which is rightly reported.

**Attack.** A second engineer killed the program, and had it find the disk full, at each sync, write, rename and deletion while it mended such a
log. Nothing more was lost, and no loss went untold. A mark that was deleted or set back under a running peer was not noticed by `verify`, which now
writes it again: `a_check_of_an_open_log_writes_its_mark_again_if_that_is_gone_or_old`, seen to fail. The changed tests of flipped bytes have the
same offsets, seeds and assertions as before.
