# A backup that lacks work passes for whole once it is restored

**Found by** an independent test of the operator's tools.

**How it shows.** The reader awaits a report that a broken sync showed it, so its backup rightly fails `verify`. Its disk dies, and that backup is read into a home with its key. `bundle read` and `status` say nothing of the lack, and the next backup passes as "the whole history", with no report.

**Cause.** tideline history/bundle.rs, `Extent::is_complete`, is true of `Behind`, and history/transfer.rs, `read_bundle`, keeps nothing of the extent.

**Fix.** A bundle names the work that members had shown its maker, and a first or restored copy that reads it awaits the same. If the bundle awaited something that it neither names nor shows, such as a gap at a hub, a first copy records that (`short_backup.rs`) until it is in sync with a colleague, reads a later whole bundle, or gives it up. At first a bundle was taken for later only if it added something, and a tester found that none did once a hub had brought the work. The record now holds the backup's tips. A sync with a colleague who lacks the work too still ends the wait.

**Cost.** A list at the end of such a bundle's history, and one record.

**Test.** The story `wrong/backup_that_lacks_work_passes_for_whole_once_restored`, and `wrong/backup_that_awaited_unnamed_work_passes_for_whole_once_restored`.
