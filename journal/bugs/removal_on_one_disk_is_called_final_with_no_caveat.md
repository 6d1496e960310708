# A removal on one disk was called final with no caveat

**How it showed.** A review of the known issues, in `wrong/removal_on_one_disk_is_called_final_with_no_caveat`.

**Cause.** `revoke` reported the rule's verdict, and not [who holds it](final_removal_dies_with_its_only_disk.md).

**Fix.** With no colleague connected, the preview says that the removal will be only on this computer. Under `--json` that is among the result's `cautions`.

**Cost.** None.

**Test.** `consent::the_preview_of_a_removal_says_what_could_still_be_lost`.
