# Off Linux, a slow `lsof` kept the owner out of the editor

**How it showed.** In an attack on [the asking of `lsof`](another_user_is_unknown_off_linux.md). While eighty connections asked for the page, the owner's was dropped three times of three. After one run had hung, no page loaded.

**Cause.** Each request waited for a run of its own, with no limit, and was pushed out of the lobby meanwhile.

**Fix.** One run answers all who were waiting when it began, and is ended after 20 s (`lsof.rs`). The lobby lets a connection stay for two runs longer. Under that flood the page now loads in under a second.

**Cost.** Under a flood, a command waits longer for its turn: 0.8 s where it was 0.1 s.

**Test.** `a_program_that_hangs_is_given_up` and `the_owner_is_known_on_a_system_that_has_no_table_of_sockets`. Only the experiment, on Linux with its table hidden, was seen to fail without the fix, and only it covers the longer stay.

**Attack.** With the table hidden and an `lsof` that hangs, the run was ended after 20 s and vouched for nobody. Idle connections then [held up a command for 40 s](hung_lsof_holds_up_commands.md).
