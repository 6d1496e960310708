# An older manifest hid work that counted again

**How it showed.** `wrong/old_manifest_hides_work_that_counts`: a removal was undone, its subject's text stayed set aside, and
`verify` passed.

**Cause.** Any readable manifest was believed, and packs beyond its end were deleted as leftovers.

**Fix.** A manifest is believed only if the set-aside log ends where it says. Otherwise all the packs are brought back, as when it
is lost, and none is deleted before their division is installed.

**Cost.** Loading a dossier that has work set aside opens that second log. After a crash in mid-division the next load reads all
the packs.

**Test.** `set_aside::an_older_manifest_beside_newer_logs_hides_nothing_that_counts_again`. Only the story was seen to fail
without the fix.

**Attack.** A second engineer failed the reads of the set-aside log just when its work counted again. A running peer then showed the text without it, said nothing, and
did not try again. It now calls that work missing, and tries every two seconds: `set_aside::work_that_counts_again_is_called_missing_until_the_disk_will_read_it`, seen to fail.
