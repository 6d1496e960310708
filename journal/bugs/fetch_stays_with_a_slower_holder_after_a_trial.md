# A fetch stays with a slower holder after a trial

**Found by** an independent test of the fixes to exhibits.

**How it shows.** Cat fetches 25 MB from Ann at 2 Mbit/s. Ben comes online with 1.1 Mbit/s, is given a trial, and keeps the fetch.
It takes 186 s, where the program from before trials takes 107 s.

**Cause.** `quicker` in `tideline-node/src/exhibits/paces.rs` gave the margin of two to whoever is on trial, and not to the holder before them.

**Fix.** At the end of a holder's first stint there is no margin: the fetch goes back to whoever was quicker. The margin of two holds from
the second stint on, so that a wobbling line does not pass the fetch to and fro.

**Cost.** One more change of holder for each trial that is lost narrowly, which wastes what was in flight.

**Test.** `a_holder_on_trial_keeps_the_fetch_only_by_being_quicker`, and the story `stops/fetch_stays_with_a_slower_holder_after_a_trial`.
