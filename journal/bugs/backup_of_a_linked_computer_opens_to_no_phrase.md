# The backup of a linked computer opens to no phrase that anyone has seen

**Found by** an independent test of the operator's tools.

**How it showed.** A second computer was linked by `device link` with a passphrase. `backup to` succeeded, and said that the backup was complete. Neither the device phrase nor the first computer's recovery phrase restored it, and no other had been printed. Linked with no passphrase, the same computer is rightly refused a backup until `seal`.

**Cause.** `Recovery::carry_out` (`crates/tideline/src/backup/restoring.rs`) draws rescue words when it is given none, and drops them. `has_lasting_phrase` counts that phrase, and the backup does not look at `phrase-unwritten`. By reading, the editor's *Link this computer…* always takes this path, as does *Use a recovery phrase…* with 24 words. The editor does then ask for a phrase to be written down, but offers the backup all the same.

**Fix.** A home is refused a backup until a recovery phrase has been shown and said to be written down.

**Cost.** A client of the API must send `phrase_is_written` before it chooses a folder, as the command and the editor do.

**Test.** The story `lost/backup_of_a_linked_computer_opens_to_no_phrase`. It failed before.
