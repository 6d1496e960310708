# An export destroyed a backup that was being written

**How it showed.** `export` to a folder deleted the draft of a `bundle write` that was running there.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Every draft was taken for a killed command's.

**Fix.** Writers share a lock on the folder, and drafts are cleared away only by one that finds nobody else there.

**Cost.** Old drafts stay while another command writes there.

**Test.** The story `stops/export_destroys_a_backup_being_written`, and `a_draft_is_cleared_away_by_the_next_writer_unless_someone_is_writing_there`.
