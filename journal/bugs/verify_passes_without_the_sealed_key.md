# `verify` passed on a sealed home that had lost its key

**How it showed.** Both files of a sealed key were ruined under a running peer. `verify` passed, and after the next stop only the recovery phrase opened the home.

**Cause.** The check of the key's files asked for the key, and an unlocked home answers that from memory.

**Fix.** The check reads the files. An unlocked home remembers the key in its sealed form too, and `verify` and stopping write that again.

**Cost.** None.

**Test.** `sealing::a_sealed_key_that_is_lost_under_a_running_peer_is_written_again_still_sealed`.

**Attack.** A second engineer sealed a home under its running peer, and later changed the passphrase, deleting the key's files after each. They came back sealed, and only the latest passphrase opened them.
