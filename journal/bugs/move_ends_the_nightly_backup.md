# A move ended the nightly backup in silence

**How it showed.** A tester who played an operator found it. After a move, the reader that makes the backup went on writing "the whole history" of the old dossier. Once it had followed, it no longer fetched every file, and one died with its only disk.

**Cause.** `bundle write` did not look for a move. `--keep-all` is a record of one dossier, which nothing copied.

**Fix.** `bundle write` warns that the dossier has moved, and gives `moved_to` under `--json`. Wherever the old dossier's files are brought along to the new one, so is `--keep-all`.

**Cost.** Following again turns `--keep-all` on again in the new dossier, if it is on in the old. The reader still follows only when someone tells it to, and the bundle of the old dossier is still written, since it may be wanted.

**Test.** `moving_files::a_backup_says_that_its_dossier_has_moved_and_keeps_every_file_of_the_new_one`, which failed before the fix.

**Attack.** Another tester had the new dossier come by bundle, which brought neither the files nor `--keep-all` along. A bundle that makes a first copy now does, as `join` does: `so_does_one_that_gets_the_new_dossier_by_bundle`.

**A tester's attack.** A tester gave the backup a bundle of a removed admin's move, then the true one, and read that again after turning `--keep-all` off. It held: only the true move turned it on, and it stayed off afterwards.
