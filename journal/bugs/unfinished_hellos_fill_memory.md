# A removed reader's unfinished hellos took a gigabyte

**How it showed.** `protocol::a_removed_readers_unfinished_hellos_do_not_fill_a_peers_memory`.

**Cause.** A hello that begins with the create was read up to 4 MiB on each stream, and nothing bounded the streams together.

**Fix.** Every frame that is partly read is charged to one budget for the process (`tideline-net/src/budget.rs`). A laptop's is 48 MiB. When it runs out, the connection of whoever holds most is closed: all strangers count as one, and then hosts, keys and connections are compared.

**Cost.** A laptop that is being sent over 48 MiB of frames at once loses a connection, which is dialled again.

**Test.** The one that showed it, `net streams::unfinished_frames_that_exceed_the_budget_end_their_connection_and_no_other`, and the tests in `budget.rs`.

**Attack.** Another engineer went round the budget on real peers in two ways, and both are now closed: by [finishing the hellos](finished_hellos_fill_memory.md), and by [sending what is not read](unread_bytes_are_outside_the_budget.md).
