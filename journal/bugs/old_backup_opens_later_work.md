# An old backup opens later work

**How it showed.** A review of the known issues, in `access/backup_from_before_sealing_opens_later_work` and `access/old_passphrase_opens_work_saved_under_the_new`.

**Cause.** A home is encrypted under its owner's key, and a passphrase only wraps that key.

**It is still open.** The obvious cure is a new storage key at each sealing. It would pass both stories and stop no thief, for two reasons.

1. The recovery phrase must open the disk, and the phrase is the key. A thief runs `seal` on the old backup, reads the phrase, and runs `recover` on the stolen home. That was played, and gave him the later text.
   A phrase that changed with each passphrase would stop him, but would void the one that its owner has on paper.
2. With the key he is the owner, so any colleague or hub sends him the later work. He needs no disk.

A longer phrase, with a second secret to whose public half each new storage key is wrapped, would answer the first reason for homes that are sealed from then on. It was not built:
it needs every file to be [encrypted afresh](../sealing.md) at each change of passphrase, and by the second reason protects only dossiers that have no colleague and no hub.

Only a new key helps, and only each dossier's admins can give it the old one's place.

**What changed.** `seal` says that earlier backups open later work, and to destroy them or have the key replaced.

**Test.** Both stories are expected to fail.
