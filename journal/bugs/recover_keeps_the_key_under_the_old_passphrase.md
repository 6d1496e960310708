# `recover` kept the key under the old passphrase

**How it showed.** An independent test of the operator's tools, in `access/recover_keeps_the_key_under_the_old_passphrase`. After one wrong bit in `key-check`, `recover` moved the home's own sealed key to `replaced-key-1`.

**Cause.** That record alone says whose a sealed key is, and a damaged one looked like another key's.

**Fix.** The key is also tried on every record that is one byte away. Each unlocking writes the record again if it does not open.

**Cost.** If more of it is spoilt after the last unlocking, the key is still moved aside, and `recover` says so. To destroy it could destroy somebody's only key.

**Test.** `sealing::a_spoilt_check_of_the_key_does_not_make_it_pass_for_anothers`.
