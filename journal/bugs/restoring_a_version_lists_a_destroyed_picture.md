# Restoring a version lists a destroyed picture again

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it shows.** A picture is deleted, and its last copy destroyed. Restoring a version that had it lists the exhibit again, unannounced, and from then on every backup fails.
With CONTROL=1 the picture is only deleted.
The program from before those fixes does not do this.

**Cause.** tideline editor/versions.rs `plan_undeleting_pictures` does not ask whether anybody holds the picture.

**Open.** The story is `stops/restoring_a_version_lists_a_destroyed_picture`.
