# A folder is refused for lack of work in another of its files

**Found by** a check of exported folders.

**How it shows.** Ben exports while he holds a note of Dee's, changes another file, and hands the folder to Ann. She has removed Dee and will never get the note, so her import is refused for good.

**Cause.** An import needed every operation of the folder's version.

**Fix.** It takes as much of that version as is here. The record has the hash of what each file began as, so a changed file is merged only if its document reads just so in that much. The import says that other work is lacking.

**Cost.** None.

**Test.** `a_file_is_imported_though_the_work_in_another_has_not_arrived`. The story `stops/folder_exported_beside_unshared_excluded_work_is_refused`.

**Left open.** A restored home cannot get its own lost work back in this way (`stops/restored_home_refuses_last_nights_export`). The record names only the last edit of each log, so
what the home wrote after it was restored cannot be told from what the files began as, and merging them would undo it.
