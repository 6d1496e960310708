# Under another key, reading a home emptied its logs

**How it showed.** `lost/wrong_key_file_empties_logs`: with a stray `key`, one `list` replaced the log by an empty one, and the
right key then found no work.

**Cause.** The first readable copy of the key was believed. Nothing decrypted, which passed for damage.

**Fix.** A key is tried on the home's logs and records before it is used (`ownership.rs`). If one copy fits, it is used and the
stray is left alone. If none does, the home is refused, and a stray key does not unseal a sealed home. Behind that, [a log that is
undamaged and does not decrypt is never replaced](log_of_earlier_build_is_emptied.md).

**Cost.** Each process reads the first 64 kB of one log to try the key.

**Test.** `ownership::another_key_is_refused_and_the_right_one_then_finds_all_the_work` and `a_stray_key_does_not_unseal_a_home`.
Only the story was seen to fail without the fix.

**Attack.** A second engineer put a stray and an older `key.sealed` in a sealed home. Only the first copy was tried, so the right passphrase was refused, and a stray
with the same passphrase was written over the good copy. Now each copy is tried, and checked against the home before the other is mended:
`ownership::one_good_copy_of_a_sealed_key_opens_the_home_whatever_stands_in_for_the_other`, seen to fail.
