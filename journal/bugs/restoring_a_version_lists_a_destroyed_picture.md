# Restoring a version listed a destroyed picture again

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it showed.** A picture was deleted, and its last copy destroyed. Restoring a version that had it listed the exhibit again, unannounced, and from then on every backup failed.
It came with [the fix that brings pictures back](restored_version_lacks_its_picture.md).

**Cause.** `plan_undeleting_pictures` did not ask whether anybody holds the picture.

**Fix.** A picture is listed again only if it is whole here, or a member is known to hold it. The connected members are asked first. The dialog and the guide say so.

**Cost.** If such a picture is not here, restoring waits up to three seconds for their answers. One that only an absent colleague holds, unknown to this laptop, stays deleted until someone brings it back.

**Test.** The story `stops/restoring_a_version_lists_a_destroyed_picture`, and `named_versions::restoring_lists_again_only_the_pictures_that_somebody_holds`.
