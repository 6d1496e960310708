# A copy that is unpacked over a home loses its keychain entry

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** A home was sealed by the keychain, copied, and sealed by it again. Once the copy was unpacked over it, every command asked for a passphrase. `recover` opened it.

**Cause.** Each sealing now makes a new entry (`crates/tideline/src/keychain.rs`). The copy writes over both records of its name, while the newer disk key stays, and needs that entry.

**Fix.** Each sealing also leaves an empty record that is named after its entry, as the disk keys' files are after their keys. No earlier copy overwrites that, and unlocking tries every entry that is named.

**Cost.** One more synced file for each sealing.

**Test.** The story `stops/copy_unpacked_over_a_home_loses_its_keychain_entry`, which failed before.
