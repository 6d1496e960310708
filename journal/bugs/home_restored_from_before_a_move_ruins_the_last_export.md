# A home restored from before a move ruins the last export

**Found by** an independent test of the operator's tools.

**How it shows.** Ann exports to one folder each night. She moves the dossier and works on in the new one. Her home is then restored from before the move. That night's `export --force` exits 0 and puts the old text over the only copy of all her later work.

**Cause.** cli commands/folders/export.rs, `lacks_last_export`, reads only this dossier's entry in the record, though another's wrote the files last.

**Open.** The story `lost/home_restored_from_before_a_move_ruins_the_last_export` is expected to fail.
