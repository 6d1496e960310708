# An exhibit stayed damaged after a read that failed once

**How it showed.** The test that harms every file of a home had no exhibit, invitation, mailbox or earlier damage in that home. Once it had, an exhibit whose reads had failed for a while
was called damaged by every later `verify`, though all of it could be read.

**Cause.** A failed read marks the file as damaged, and only fetching it took the mark away.

**Fix.** `verify` takes it away if it has just read every segment.

**Cost.** It reads such a file twice. The six tests of `every_file::` play a quarter more scenes.

**Test.** `every_file::any_file_whose_reads_fail_for_a_while_loses_nothing`, which was seen to fail.
