# A sealed home kept a replaced key in the clear

**How it showed.** Whoever took a sealed disk could use the key in `replaced-key-1`, which an admin had let in.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Sealing covered only the top folder.

**Fix.** A replaced key is sealed with the home's passphrase, before the home's own. It is also kept under the home's key, so a forgotten passphrase does not lose it. A home that was sealed earlier is mended when it is next unlocked.

**Cost.** Sealing takes most of a second more for each replaced key.

**Test.** `a_replaced_key_is_sealed_with_its_home_and_outlives_a_forgotten_passphrase` in the store's `keys.rs`, which searches the whole home for both keys after each step.
