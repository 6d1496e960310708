# An endpoint kept a few hundred bytes for each key that had ever dialled it

**How it showed.** In the fix of [strangers_who_hang_up_hold_memory](strangers_who_hang_up_hold_memory.md). A second crowd of 500 left 451 bytes for each key, and made-up keys with a hub's password held 16 kB each for a minute.

**Cause.** iroh keeps a task and an entry for each key whose handshake it is asked to complete, and has no call that removes one. Another 131 bytes were the lobby's own list of strangers.

**Fix.** iroh is asked that only for a key that is known. Anyone else is served on the connection that iroh hands out before the handshake's end, once they have proved their key (`quic.rs`). A hub's mailboxes know nobody. The lobby forgets a stranger within eight seconds. The rationing of strangers that this replaces is gone, so a flood no longer turns newcomers away.

**Cost.** A stranger's connection stays on its first path until its key is known. So a visit that reached a hub's mailboxes through the relay stays there, and counts as from the relay's network. A laptop that is connected to mailboxes wakes ten times a second to look for a better path.

**Test.** `testing/cost-fuzzer/tests/departed_keys.rs` and `hub_abuse::nor_do_made_up_keys_that_have_its_password`, which both failed before.

**Attack.** The fix let [a stranger who resumed a session](resumed_session_is_taken_on_its_first_packet.md) in before his handshake had ended. A caller who came to be known half a second into a call through a hub
was answered throughout, and had a direct path after 60 s. Every kind of network and absence of `make test-networks` passed, in a shortened run, and so did the tests of memory in `hub_abuse.rs`.
