# The keychain locked a replaced key away

**How it showed.** An independent test of upkeep, in `stops/keychain_locks_a_replaced_key_away`. After `seal --keychain`, the home `replaced-key-1` wanted a passphrase that nobody had been shown.

**Cause.** It was sealed under the keychain's random passphrase, but only the outer home's records named that entry.

**Fix.** `Home::replaced_homes` lists the homes that are sealed with this one, and the keychain's records are written and removed in each. Every unlocking writes those that are missing, which mends a crash in between.
A key that was moved aside while sealed in its own way is left alone.

**Cost.** None.

**Test.** `keychain::a_replaced_key_opens_in_the_same_way_as_the_home_around_it`.
