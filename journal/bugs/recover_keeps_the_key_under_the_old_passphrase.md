# `recover` keeps the key under the old passphrase

**How it showed.** After one wrong bit in the record `key-check`, `recover` set a new passphrase, but left the home's own key in `replaced-key-1` under the old one. That opened all later work.

**Who found it.** An independent test of the operator's tools.

**Cause.** A `key-check` that the key does not open is taken for another key's, though it may only be damaged. Nothing mends or reports that record.

**Fix.** None yet.

**Test.** The story `access/recover_keeps_the_key_under_the_old_passphrase`.
