# `recover` took a slip in the last twelve words

**Found by** an independent test of disks and backups.

**How it showed.** It sealed a new home for the mistyped words, and the true paper never opened that.

**Cause.** Those words have a checksum of four bits, and an empty home has nothing to refute them. Phrases that are already on paper cannot be given a longer one.

**Fix.** With a passphrase, `recover` draws fresh words and prints them, as every sealing does. The typed ones open the home too.

**Cost.** A second derivation of the key, which takes most of a second, and another paper to keep.

**Test.** The story `lost/recover_takes_a_slip_in_the_last_twelve_words`. It failed before.
