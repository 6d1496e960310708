# Two pairs of colleagues were slow to find each other

**How it showed.** `stops/two_pairs_slow_to_find_each_other`: among 300 members with no hub, up to 40 s.

**Cause.** The sweep of the roster stopped as soon as anyone had answered.

**Fix.** A peer with no hub goes on sweeping the roster while an open dossier has under half its partners, and sweeps every six seconds while one has nobody (`tideline-node/src/network/search.rs`).

**Cost.** Such a peer dials every member twice a minute until the dossier closes. Two groups of four or more still meet only by the random draw.

**Test.** `search::tests::one_colleague_is_not_enough_for_an_open_dossier_that_has_more`, which checks only the threshold. Only the story was seen to fail without the fix.

**Attack.** Another engineer, by reading only, found no fault within what the fix claims. It does not reach a closed dossier, or a peer that has any hub: that one sweeps once for each network, so a colleague who comes later and cannot reach the hub is found only by the random draw.
