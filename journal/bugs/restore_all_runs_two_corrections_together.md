# Restoring all ran two corrections together

**Who found it.** An independent test of restoring.

**How it showed.** Two excluded people had each corrected the sum in a third's clause. It came back as "600700 pounds", unmarked.

**Cause.** Only sentences that already showed were asked whether anyone had them so.

**Fix.** Each wholly restored sentence that none of the restored people had is marked, with their wordings.

**Cost.** None known.

**Test.** `rival_corrections_that_are_restored_together_are_marked`.
