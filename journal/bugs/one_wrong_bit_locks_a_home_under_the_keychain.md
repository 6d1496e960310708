# One wrong bit locked a home under the keychain

**How it showed.** After one flipped bit in `public.keychain.record`, the home asked for a passphrase that nobody had seen.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The entry's name was kept once, and a damaged record reads as absent.

**Fix.** It is kept twice. Each unlocking writes whichever copy is missing, so earlier homes gain the second.

**Cost.** One more small file.

**Test.** The story `lost/one_wrong_bit_locks_a_home_under_the_keychain`, which flips a bit in each file that unlocking reads.
