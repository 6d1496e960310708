# After one slow run of `lsof`, idle connections held up a command for 38 s

**How it showed.** An engineer who attacked [the fix for a hung run](hung_lsof_holds_up_commands.md) found it, on Linux with its table of sockets hidden. One run took 3 s. Then 300 idle connections were opened, and `status` took 38 s.

**Cause.** The lobby let every connection stay for twice as long as the last run, though none of them was waiting for one. That was paid again for each 48 in the queue.

**Fix.** Only a connection whose owner has been asked for stays longer, and the lobby pushes out whichever is due first. It looks again while it waits, so a quick run ends the longer stays at once (`lobby.rs`).

While every run was slow, a flood in which every connection asks still delayed a command by up to two runs for each 48 in the queue. Commands now go to the API's second port, which has a lobby of its own where nobody is asked about.
A socket in the home was not used, since some programs cannot copy a folder that holds one.

**Cost.** Up to 96 connections without the token can be open, where it was 48. Such a flood still delays the owner's browser, which cannot be told from it until the run ends.

**Test.** `a_slow_system_lengthens_the_stay_only_of_those_it_is_asked_about`, and `a_command_does_not_wait_for_a_slow_system_to_be_asked_about_a_flood`, which was expected to fail.

**A tester's attack.** A tester reran the first script, and tried nothing new. After a run of 3 s, 300 idle connections held up a command for 1.5 s, as after a quick run, so the fix held.
