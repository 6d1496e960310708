# A colleague who came online later was slow to be found

**How it showed.** `stops/later_colleague_slow_to_be_found`: among 300 members with no hub, 14 to 28 s.

**Cause.** A peer with nobody dialled every member only twice a minute.

**Fix.** A peer with no hub goes on sweeping the roster while an open dossier has under half its partners, and sweeps every six seconds while one has nobody (`tideline-node/src/network/search.rs`).

**Cost.** Among 300 members whose addresses are all known, that is about 180 kB a second of unanswered dials for each address that they have, while the dossier is open and nobody is found.

**Test.** `partners::tests::a_peer_with_nobody_sweeps_within_ten_seconds_while_the_dossier_is_open`. Only the story was seen to fail without the fix.

**Attack.** Another engineer, by reading only, found no fault within what the fix claims. It does not reach a closed dossier, or a peer that has any hub: that one sweeps once for each network, so a colleague who comes later and cannot reach the hub is found only by the random draw.
