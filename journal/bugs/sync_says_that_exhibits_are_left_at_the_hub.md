# Sync said that exhibits were left at the hub

**How it showed.** It said "Everything is left at the hub" while a file was on one laptop.

**Who found it.** An independent test of an earlier build.

**Cause.** The sentence spoke of edits, and hubs keep no files.

**Fix.** It says that the files of exhibits are not there, and how they travel.

**Cost.** None.

**Test.** The story `wrong/sync_says_that_exhibits_are_left_at_the_hub`.
