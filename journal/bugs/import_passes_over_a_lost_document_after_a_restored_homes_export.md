# An import passes over a lost document after a restored home's export

**How it showed.** A stick had the only copy of a document. A restored home exported to it, with no `--force`. Importing the stick then said that no file needed a change, and did not bring the document back.

**Who found it.** An independent test of the operator's tools.

**Cause.** The export of a doubtful copy guards only the files that it would write. It replaces the folder's record all the same, and files the rest as those of deleted documents.

**Fix.** None yet.

**Fix.** A copy that lacks the folder's version also refuses to export while the folder has the file of a document that it would not write.

**Cost.** It needs a new folder, or a sync.

**Test.** `a_sound_copy_spares_an_export_until_it_has_that_work`. The story `wrong/import_passes_over_a_lost_document_after_a_restored_homes_export`.
