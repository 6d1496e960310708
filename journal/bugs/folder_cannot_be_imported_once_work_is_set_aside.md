# A folder could not be imported once work was set aside

**Found** by an independent test of exported folders. The laptop that had exported a folder refused it as "a version that this computer does not hold".

**Cause.** The folder's tips were sought only in the loaded graph.

**Fix.** An import first brings back set-aside work that its folder names.

**Cost.** That import waits for the loading, and the log is rewritten after it.

**Test.** `positions::a_folder_is_imported_though_work_that_it_was_exported_with_is_set_aside`.
