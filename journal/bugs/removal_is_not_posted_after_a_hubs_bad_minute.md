# A removal was not posted after a hub's bad minute

**Found by** an independent test of the hubs.

**How it showed.** A hub refused posts for 35 s and was then well. An admin removed someone, waited ten seconds and quit. The removal was never left, and a colleague's next text was sealed for the person removed.

**Cause.** Nothing that the user signed ended the pause after a failed visit, and a peer that was stopping passed over any hub whose last visit had failed.

**Fix.** Signing a change of permissions ends that pause, and begins it again at one second. A stopping peer makes its last visit to such a hub too, if its relay is connected.

**Cost.** Stopping may take up to three seconds longer beside a hub that relays but does not answer. Plain edits still wait out the pause, for a minute at most.

**Test.** `a_peer_that_stops_tries_once_more_a_hub_that_has_refused_its_removal` in `unasked_visits.rs`, and the story of this name.
