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
