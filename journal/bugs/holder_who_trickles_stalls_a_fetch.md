# A holder who trickled stalled the fetch of an exhibit

**How it showed.** Admitted in `journal/hostile-reviews.md`, where it was read and not run.

**Cause.** A slow holder was left only for one who had not been tried. So if an honest holder had been slow once, the last to be asked could take a minute over each segment.

**Fix.** Those who were slow before are asked again. Each holder's patience doubles whenever it runs out, or on a thin line no segment would be finished (`tideline-node/src/exhibits/fetching.rs`).

**Cost.** On a thin line with several holders, a few segments are begun twice.

**Test.** `outsiders::a_holder_who_was_slow_once_takes_over_from_one_who_trickles`.

**Attack.** Nothing further was tried.
