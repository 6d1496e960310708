# The notice of a removal stayed after the removal was undone

**How it showed.** Row 36 of the admitted bugs. "Ben removed Dee. Work by Dee is now excluded" stood above the notice that it no longer was.

**Cause.** Notices were only ever added.

**Fix.** A new notice takes out of the earlier ones whatever it reverses, and one that is left empty goes (`peer/notices.ts`).

**Cost.** If only some of a person's work counts again, the earlier line about its exclusion goes too. The page of excluded work still lists it.

**Test.** "the notice of a removal goes", in `web/tests/permissions.test.ts`, which failed before the fix.

**Attack.** A second engineer read for notices that overtake each other, and found that they are made in turn. But work that was excluded and counted again between two
looks got one notice that said both. A later update now takes back what it reverses, at the same cost as above. "work that is excluded and restored between two looks", in `web/tests/notices.test.ts`, failed before that.
