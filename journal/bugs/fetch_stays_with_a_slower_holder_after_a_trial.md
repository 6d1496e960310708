# A fetch stays with a slower holder after a trial

**Found by** an independent test of the fixes to exhibits.

**How it shows.** Cat fetches 25 MB from Ann at 2 Mbit/s. Ben comes online with 1.1 Mbit/s, is given a trial, and keeps the fetch.
It takes 186 s, where the program from before trials takes 107 s.

**Cause.** `quicker` in `tideline-node/src/exhibits/paces.rs` gives the margin of two to whoever is on trial, and not to the holder before them.

**Open.** The story is `stops/fetch_stays_with_a_slower_holder_after_a_trial`.
