# After one run of `lsof` had hung, idle connections held up a command for 40 s

**How it showed.** In an attack on [the longer stay](slow_lsof_locks_the_owner_out.md), on Linux with its table of sockets hidden. One run was ended after 20 s. Sixty idle connections were then opened, and the owner's next request took 40 s.

**Cause.** The lobby let each connection stay for twice as long as the last run, until there was another.

**Fix.** A run that hung vouched for nobody, so it lengthens no stay. The same request now takes 0.25 s.

**Cost.** None. After a run that is slow but ends, a flood [still delayed a command](slow_lsof_holds_up_commands.md).

**Test.** `nobody_is_kept_waiting_for_a_run_like_one_that_hung`. Only the experiment was seen to fail without the fix.

**A tester's attack.** It held after a run that hung (0.3 s). It broke after a run of 3 s: 300 idle connections held a command for 38 s.
