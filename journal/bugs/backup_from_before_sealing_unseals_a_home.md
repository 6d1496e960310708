# A backup from before sealing unsealed a home

**Found by** a review of [old backups](old_backup_opens_later_work.md), as a lead, and then played.

**How it showed.** A backup from before sealing was unpacked over the sealed home. Under the keychain nothing looked different, and whoever took the disk could read all later work.

**Cause.** A key in the clear takes precedence, so that a crash while sealing locks nobody out. Nothing ever finished the sealing.

**Fix.** A command that finds the home's key both sealed and in the clear, and has the passphrase from the keychain or a file, checks that it opens that same key and seals the home again.
Without one the home stays open, since the backup may be its owner's way past a forgotten passphrase, and each command says so. So it does while a peer runs that was started that way.

**Cost.** About two seconds, once.

**Test.** The story `access/backup_from_before_sealing_unseals_a_home`, which failed before.
