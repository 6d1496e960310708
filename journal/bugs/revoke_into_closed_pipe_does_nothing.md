# `revoke` into a closed pipe succeeded and did nothing

**How it showed.** `access/revoke_into_closed_pipe_does_nothing`: `revoke --yes | head -1` exited with 0, and the person was still a member.

**Cause.** Any write to a closed pipe ended the program with status 0, even that of a preview.

**Fix.** Only a command that does nothing but print ends there. What any other says is dropped, and its work goes on. A question that cannot be shown is an error.

**Cost.** None.

**Test.** `consent::an_act_is_finished_though_nobody_reads_what_it_prints`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
