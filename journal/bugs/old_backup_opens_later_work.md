# An old backup opens later work

**How it showed.** A review of the known issues, in `access/backup_from_before_sealing_opens_later_work` and `access/old_passphrase_opens_work_saved_under_the_new`.

**Cause.** A home is encrypted under its owner's key, and a passphrase only wraps that key.

**Fix.** Each sealing draws [a disk key](../disk-keys.md), which no earlier backup holds. With the identity a thief is still the owner, and any colleague or hub sends him the
later work. Only a new key ends that, so sealing leaves an alert that offers `replace-key`.

**Test.** Both stories, and `disk_keys.rs` among the store's tests.
