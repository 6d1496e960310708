# An anchored edit landed in a stray document

**Found by** an independent test of the clients.

**How it showed.** An edit with `from`, to a document that had just been renamed, made a new document of the old name.

**Cause.** A missing document was made before `from` was looked at.

**Fix.** Such an edit fails, and says that the document may have been renamed or deleted.

**Cost.** None.

**Test.** `testing/stories/run wrong/anchored_edit_lands_in_a_stray_document`
