# A removed admin's finished hellos took 500 MB

**How it showed.** In attacking [the budget for unfinished hellos](unfinished_hellos_fill_memory.md). Four keys of his making each sent eight whole hellos, with a chain of 20,000 genuine grants.

**Cause.** A frame was charged only until its last byte had come. Each hello was then decoded, copied, and checked on a thread of its own, which nothing could call off.

**Fix.** A first frame stays charged until its sender is heard or refused. Long chains are checked one at a time for the whole process, and wait undecoded, so that they go with their connection (`tideline-node/src/network/greeting.rs`).

**Cost.** During such an attack, a newcomer who is known only by a chain of over 16 grants waits behind up to a dozen of his.

**Test.** `protocol::a_removed_admins_finished_hellos_do_not_fill_a_peers_memory`.

**Attack.** A second engineer read each path of a first frame. A member whom the dossier names does not wait for the turn, unless their own hello is over 80 KiB. Nothing was found, and no new attack was played.
