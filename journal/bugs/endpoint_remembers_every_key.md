# An endpoint keeps a few hundred bytes for each key that has ever dialled it

**How it showed.** In the fix of [strangers_who_hang_up_hold_memory](strangers_who_hang_up_hold_memory.md). A second crowd of 500 left 451 bytes for each key.

**Cause.** iroh keeps an entry for each key whose handshake it has completed, and has no call that removes one.

**Fix.** **Open.** It needs a change to iroh. A laptop completes the handshakes of at most 1,536 strangers a minute, which at that size is 40 MB an hour.

**Cost.** None.

**Test.** `testing/cost-fuzzer/tests/departed_keys.rs`, which is marked as a known bug.
