# Now and then a new direct path never works (open)

**How it showed.** While testing [the fix for a muted path](direct_connection_dies_while_its_hub_path_is_muted.md), with 800 to 1,600 connections made
at once on one machine. About one in 150 chose a direct path, gave it up exactly seven seconds later, and closed with "the direct path is gone".
A real peer would dial again. `a_direct_connection_stops_sending_through_its_hub_and_lives_on` would fail if it met this.

**Cause.** Not found.

**What was tried.** Sending datagrams on the new path from the start, in case it was merely never pinged. The rate stayed the same, so that was taken out.

**Test.** None that is expected to fail, since we cannot yet bring it about on purpose.
