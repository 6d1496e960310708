# A removal's preview omitted the only copy of an exhibit

**How it showed.** An independent test of upkeep, in `wrong/preview_of_a_removal_omits_the_only_copy_of_an_exhibit`. The deed went with Ben, and every backup then failed.

**Cause.** A preview counted operations, and did not ask who holds the files.

**Fix.** It names each exhibit that is not here, and that no remaining member attached or is known to hold. The hint of a failed backup covers a file that nobody has.

**Cost.** A holder who has never been asked is not known, so the warning can be needless.

**Test.** `consent::the_preview_of_a_removal_says_what_could_still_be_lost`.
