# Restored version lacks its picture

**Found by** an independent test of the clients.

**How it shows.** A named version shows its picture after that exhibit is deleted. Restoring the version gives "This picture is not among the exhibits" in its place.

**Cause.** tideline editor/versions.rs restores text and formats, and lists no exhibit again.

**Open.** The story `wrong/restored_version_lacks_its_picture` shows it.
