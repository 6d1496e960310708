# Restored version lacks its picture

**Found by** an independent test of the clients.

**How it showed.** A named version shows its picture after that exhibit is deleted. Restoring the version gives "This picture is not among the exhibits" in its place.

**Cause.** tideline editor/versions.rs restores text and formats, and lists no exhibit again.

**Fix.** The same save puts back among the exhibits each picture that the version showed. So restoring undoes that deletion too.

**Test.** The story `wrong/restored_version_lacks_its_picture`, which failed before.
