# Backups fail for awaiting work that has come, and is only set aside

**Found by** an independent test of sync, hubs and disk damage.

**How it showed.** The archive takes Dee's report of 4 MB in a sync that finishes. A hub then tells it that Ann has made Dee a reader, so the report is excluded and set aside. From then on
the archive says that it waits for work which Dee showed "in a sync which did not finish", and every backup fails `verify`, though it holds the report.
It holds if the report has 2 MB, and is not set aside.

**Cause.** In `tideline-node/src/dossier/awaited.rs`. Its record goes on naming work that has come, and `is_missing` looks only in the loaded graph.

**Fix.** Work is missing only if neither the graph nor what is set aside reaches it (`Manifest::reaches`).

**Test.** The story `stops/backups_await_work_that_is_only_set_aside`, which failed before.
