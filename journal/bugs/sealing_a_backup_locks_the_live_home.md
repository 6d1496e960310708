# Sealing a copy of a home locked the original

**How it showed.** Giving a passphrase to a backup of a home under the keychain left the live home asking for a passphrase that nobody had seen. Sealing a home also wrote zeros over the key in a backup made of hard links.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Copies share the keychain's entry, which was deleted, and links share the key's file, which was overwritten.

**Fix.** Nothing that a copy can share is destroyed. The entry stays, and a key's file is overwritten only if it has no other name.

**Cost.** The keychain keeps an entry that opens only older copies.

**Test.** The story `lost/sealing_a_backup_locks_the_live_home`, and `sealing_spares_a_backup_that_is_made_of_links_and_waits_for_no_waiter` in the store's `keys.rs`.
