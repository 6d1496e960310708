# After a killed import, a withdrawn line stayed

**How it showed.** An import was killed after saving a new line. Ann deleted the line from her file and imported again, and it stayed.

**Who found it.** An independent test of folders and Word files.

**Cause.** The folder was told of an import only afterwards, so the file was compared with a text that never had the line.

**Fix.** The record first notes the hash of each file that is sent. The same bytes may be sent again. Others are refused, with the reason.

**Cost.** One more write of the record. Whoever changed the file meanwhile must export afresh.

**Test.** `a_file_that_has_changed_since_a_killed_import_of_it_is_refused` in `stale_files.rs`. The story kills at the first write of the record, which is now before anything is saved; this test kills at the second.
