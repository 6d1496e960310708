# `verify` passed on a file that was all zeroes

**How it showed.** `wrong/verify_passes_on_ruined_disk`: a running peer called the dossier sound, and stopping it then lost the
work.

**Cause.** `verify` checked a copy of what was in memory.

**Fix.** It first closes the log, drops the system's cache of it, and reads it all again (`Log::check`, `dossier/checking.rs`).
Whatever the log, the inventory, the key's files or the set-aside packs lack is written again from memory, and damage to the log
is told. The same check runs before any write and at closing if a file's inode, length or age is not as this process left it.

**Cost.** A first version held up saves for the whole reading, which the corpus of costs refused. Now another thread reads
first (`Log::inspection`), and saves wait only if that raises a doubt. Each write takes four more `stat` calls, and the one that finds a file changed
is refused. The system's cache is dropped only on Linux.

**Test.** `lost_files::verify_finds_a_file_that_was_ruined_under_a_running_peer_and_writes_it_again` and
`a_peer_that_stops_writes_again_the_log_and_key_that_were_deleted_under_it`. What runs the program was seen to fail on 27b17ac.

**Attack.** A second engineer deleted the set-aside log under a running peer and stopped it, which lost work that was still in memory. It is now written again:
`set_aside::a_peer_that_stops_sets_aside_again_what_was_deleted_under_it`, seen to fail. And `verify` answered before it had written that log again, so a kill
right after it lost the work. It now waits, and saves wait with it. `every_file::any_file_that_is_deleted_is_survived_or_told` was seen to fail for that.
