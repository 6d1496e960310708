# A stalled file was said to be being fetched

**Found by** an independent test of exhibits.

**How it showed.** Its only holder had gone, and a colleague who lacked it was connected.

**Cause.** The page asked whether anyone was a holder, and whether anyone was connected.

**Fix.** It asks whether a holder is connected, or bytes have come in a fetch that is still going.

**Cost.** None.

**Test.** `testing/stories/run wrong/keep_all_says_that_a_stalled_file_is_being_fetched`
