# A restored version lacked an excluded picture

**Found by** an independent test of the editor.

**How it showed.** Restoring a named version brought back an excluded picture's caption, and in its place "This picture is not among the exhibits".

**Cause.** Restoring listed again only exhibits that were recorded as deleted. One whose attaching is excluded has no record that counts.

**Fix.** Every picture that the version listed, and that the dossier does not, is listed again under the restorer's key. As before, that is left out if nobody holds its file.

**Cost.** None.

**Test.** The story `wrong/restored_version_lacks_an_excluded_picture`.
