# An old keychain opened work that was saved after sealing again

**Found by** an independent test of disks and backups.

**How it showed.** A backup of the keychain opened a disk that was seized later.

**Cause.** `seal --keychain` used its earlier entry again.

**Fix.** Each sealing makes an entry. One record names it beforehand and the other afterwards, so a crash leaves one that fits.

**Cost.** The keychain gains an entry at each sealing.

**Test.** The story `access/old_keychain_opens_work_saved_after_sealing_again`. It failed before.
