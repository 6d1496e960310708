# One letter twelve times sealed a home

**How it showed.** A review of the known issues, in `access/one_letter_twelve_times_seals_a_home`.

**Cause.** [Only the length was checked](one_letter_passphrase.md).

**Fix.** A new passphrase needs nine characters that neither repeat an earlier stretch nor continue a run of the alphabet, the digits or the keyboard (`guessing.rs`). `zxcvbn` would also know common words, but the package has under a megabyte to spare, and it was not tried.

**Cost.** A well-known phrase still passes. A passphrase that is already set still opens its home.

**Test.** `sealing::a_passphrase_that_could_be_guessed_is_never_set`.
