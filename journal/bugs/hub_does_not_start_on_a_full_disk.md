# A hub did not start on a full disk

**How it showed.** A hub that was restarted with no room ended with "disk I/O error". It relayed nothing, and the removals that it held reached nobody.

**Cause.** Starting wrote three things that it had no need of: a setting that the file already had, SQLite's shared-memory file, and the record of an unchanged port.

**Fix.** If the mailboxes do not open as usual they are opened exclusively, which writes nothing. The port is saved only when it changes, and a record of it that cannot be read counts as absent.

**Cost.** Until such a hub is restarted, no other program can open its file.

**Test.** `full_disk::a_hub_starts_on_a_full_disk_and_hands_out_what_it_holds`.
