# A home restored from before a move ruins the last export

**Found by** an independent test of the operator's tools.

**How it shows.** Ann exports to one folder each night. She moves the dossier and works on in the new one. Her home is then restored from before the move. That night's `export --force` exits 0 and puts the old text over the only copy of all her later work.

**Cause.** cli commands/folders/export.rs, `lacks_last_export`, reads only this dossier's entry in the record, though another's wrote the files last.

**Fix.** `export` now judges every dossier in the folder's record (`earlier_exports.rs`). If one of them has work that is not here, or is not here at all, a file that may be its is overwritten only if an export whose work is here wrote those very bytes.

**Cost.** `--force` no longer overwrites the export of an unrelated dossier that this computer lacks. That takes a new folder.

**Test.** The story `lost/home_restored_from_before_a_move_ruins_the_last_export`.
