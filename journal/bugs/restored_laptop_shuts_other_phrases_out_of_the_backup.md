# A restored laptop shuts its owner's other phrases out of the backup

**Found by** an independent test of the operator's tools.

**How it showed.** Ann had two recovery phrases, and each opened her backup. She restored with the second, and set a passphrase again, as the guide says. After the next backup, the first phrase restored the dossier without its exhibit. Nothing had told her that it would stop working.

**Cause.** `Recovery::carry_out` (`crates/tideline/src/backup/restoring.rs`) gives the new home only the phrase that was typed, and `take_in_file` adopts each exhibit's file as that home's own. A sealing changes `phrases_digest`, so `write_exhibits` writes the file again for the phrases that it knows, and deletes the one that more of them opened.

**Fix.** A file that several phrases open, and that another home wrote, is deleted only if it has rotted. So each phrase goes on opening all that it did. Work that the restored laptop backs up later opens to the phrase that restored it and to newer ones, and the guide says so.

Taking the other phrases' public keys from the backup was not done: whoever had once opened the home, and could write to the folder, could add his own.

**Cost.** Such exhibits are in the backup twice after the next sealing.

**Test.** The story `lost/restored_laptop_shuts_other_phrases_out_of_the_backup`. It failed before.
