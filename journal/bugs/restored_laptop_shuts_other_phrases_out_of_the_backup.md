# A restored laptop shuts its owner's other phrases out of the backup (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Ann had two recovery phrases, and each opened her backup. She restored with the second, and set a passphrase again, as the guide says. After the next backup, the first phrase restored the dossier without its exhibit. Nothing had told her that it would stop working.

**Cause.** `Recovery::carry_out` (`crates/tideline/src/backup/restoring.rs`) gives the new home only the phrase that was typed, and `take_in_file` adopts each exhibit's file as that home's own. A sealing changes `phrases_digest`, so `write_exhibits` writes the file again for the phrases that it knows, and deletes the one that more of them opened.

**Open.**

**Test.** The story `lost/restored_laptop_shuts_other_phrases_out_of_the_backup` is expected to fail.
