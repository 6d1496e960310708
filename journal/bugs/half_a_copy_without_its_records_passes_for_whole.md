# Half a copy without its records passed for whole

**How it showed.** A first copy broke off and its folder of records was lost. It was then called complete.

**Who found it.** An independent test of an earlier build.

**Cause.** Only the records said that it was a part.

**Fix.** An empty file beside the log says so too.

**Cost.** One sync of a folder as a first copy begins, and one as it ends.

**Test.** The story `wrong/half_a_copy_without_its_records_passes_for_whole`, and `backups::half_a_copy_fails_its_backups_until_the_rest_has_come_or_is_given_up`.
