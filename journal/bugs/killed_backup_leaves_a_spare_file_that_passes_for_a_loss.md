# A killed backup left a spare file that passed for a loss

**Found by** a check of the promises.

**How it showed.** The file was never checked or deleted. It rotted, and a restoring reported it as lost.

**Cause.** A file was put on record only after it was finished, and taken off before it was deleted.

**Fix.** It is on record as a spare at both moments. The next backup that passes deletes it, if the other files hold all of it.

**Cost.** One more write of a record for each file. Spares that earlier versions have left stay.

**Test.** The story `wrong/killed_backup_leaves_a_spare_file_that_passes_for_a_loss`. It failed before.
