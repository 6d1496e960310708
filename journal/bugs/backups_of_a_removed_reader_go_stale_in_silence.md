# The backups of a removed reader went stale in silence

**How it showed.** Each night's backup passed for whole, with none of the work since the reader's removal.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The extent ignored its maker's standing. A move got only a warning.

**Fix.** Such bundles are labelled `stopped` or `moved`, and `verify` fails. They are read as before.

**Cost.** Checking a removed colleague's bundle, or the archive of a moved dossier, takes `--allow-part`.

**Test.** The story `wrong/backups_of_a_removed_reader_go_stale_in_silence`, and `the_backups_of_a_reader_fail_while_it_is_removed_and_once_the_dossier_has_moved`.
