# A file that vanished from the old dossier was called lost, though the new one had it

**How it showed.** The only holder's folder of files for the old dossier was deleted. `fetch` and `verify` failed there, while the same laptop had the file whole for the new one.

**Cause.** A missing file was looked for only in earlier dossiers. Once that was mended, only the holder's own commands looked, so a colleague was still told that nobody had it.

**Fix.** It is looked for in later ones too, if this dossier is on record as having held it, and also when a colleague asks who holds it. Listing a hash is not enough.

**Cost.** One more look at the disk for each file that a colleague asks about.

**Test.** In `moving_files`, `a_file_that_vanishes_from_the_old_dossier_is_taken_back_from_the_new` and `a_colleague_can_fetch_a_file_in_the_old_dossier_that_its_holder_has_only_in_the_new`, which failed before the fixes.

**Attack.** In homes that three earlier versions had moved, the old dossier's folder was deleted and the file came back. One that had been destroyed there on purpose did not, and the new dossier kept its own. Nothing was found. That was before a colleague's question made the holder look.

**A tester's attack.** The folder vanished under a running holder, a colleague freed his copy, and the file was destroyed on purpose. It held. A copy cut to no bytes was not mended from the new dossier when a colleague asked, [and now is](old_dossier_misses_a_file_that_is_cut_short.md).
