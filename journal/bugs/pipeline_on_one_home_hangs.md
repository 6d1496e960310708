# A command that wrote to a full pipe stopped every other

**How it showed.** `stops/pipeline_on_one_home_hangs`: with no peer running, `tideline cat … | script` kept the script's own command waiting for two minutes, and then it failed.

**Cause.** A command held the home's lock while it wrote its result. So did `follow`, `accept-loss` and `seal` while they asked a question, and any command that read its file from a pipe.

**Fix.** While a command holds the home, its output waits in memory and a thread writes it (`tideline-cli/src/spool.rs`). Questions, and the wait for a pipe, let go of the home (`commands/waiting.rs`). An exhibit is read from its pipe to the end first, into a nameless file under a key that is never written down (`piped.rs`).

**Cost.** Output that its reader has not taken is held in memory. A piped exhibit needs twice its size on the disk while it is being attached. A `sync` or `join` that is online with no running peer [gives way](slow_hub_locks_the_laptop.md) after eight seconds.

**Test.** `cli files::a_command_that_waits_for_a_pipe_leaves_the_home_to_others`. Only the story was seen to fail without the fix.

**Attack.** A second engineer paused a pipe in the middle of a long exhibit, which still held the home. That is fixed, and `a_long_exhibit_that_pauses_in_its_pipe_leaves_the_home_to_others` shows it.
