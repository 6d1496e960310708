# A damaged log was rewritten without a pause

**How it showed.** No story shows it. By the code, a damaged log that could not be written afresh was tried again after everything that happened to its dossier.

**Who found it.** That was not recorded. It was mended with the reports about backups and hubs.

**Cause.** A failure of `store_afresh` left the mark of damage set, and nothing spaced the tries.

**Fix.** `mend_log` waits 20 times as long as the failed try took (`MENDING_REST`). A write that works meanwhile ends the pause, since it may build on blocks that the file has lost.

**Cost.** Once the disk is well again, the log can stay damaged for the rest of a pause.

**Test.** It has no test.
