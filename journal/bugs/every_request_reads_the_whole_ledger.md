# Every request read the whole ledger twice more

**How it showed.** The cost fuzzer's corpus failed. Behind a removed admin's grants to himself, `GET /metrics` went from 10,535 steps to 36,871.

**Cause.** Each request lists the dossiers, which makes a fresh summary of each open one, as does each comment or new name. Two fixes had each added a part to the summary that grows with the ledger: [its footing](old_dossiers_flood_stalls_the_new.md), and [the user's introduction](away_colleague_finds_nobody_new.md).

**Fix.** `ledger_facts.rs` works both out once for each change of permissions. The notices that clear the user took 120,000 steps even so, and are now found in a copy, off the dossier's thread.

**Cost.** For up to half a second after a change of permissions, a member's calls have the earlier notices.

**Test.** `cost_follows_bytes_and_no_view_holds_up_a_save`, which was seen to fail.

**Attack.** Another engineer attacked this **by reading, and ran nothing.** The digest cannot go stale. An open dossier's graph is never replaced: setting work aside leaves it alone, bringing back and mending only append, a refused batch is undone
before any summary is made, and a reload begins with no facts. Each notice's id is in the version. Nothing can deadlock, since finding the notices takes no lock but its own, and nobody holds the peer's state meanwhile.

He found that the notices could be missing for longer: if the dossier closed before the next review, or while changes came faster than reviews. Closing now updates the hubs, which has no test, and the
earlier notices are shown until the new are found, which `a_removed_admins_made_up_guest_is_not_shown_who_has_lost_a_seat` now also checks. The corpus then failed by the cost of one copy of the dossier, which is now taken only when the search begins. A third engineer read those changes, and found that searches could pile up behind a busy dossier. There is now one at a time, which has no test.

A fourth attacked it by experiment. He had the facts worked out afresh, and compared, each time that the kept ones were used, through 103 tests of damage, restoring, setting aside, bars, trustees and local networks.
None of 30,117 uses differed, of which 689 were with notices held and 7,253 with clearing notices. No session is served or refused by these facts: that goes by the roster itself. Closing does find the notices, which now has a test.
But loading a dossier hid them for half a second, so that a colleague who asked just then could wait a minute. Each summary now shows those of the last until its own are found, even if that was the saved one:
`clearing_notices_are_shown_while_a_dossier_is_closed_and_as_it_is_loaded`, which was seen to fail. After a crash no summary is saved, and they still lack for that half second.

**A tester's attack.** Ten restarts, half by kill -9, with a removed admin and his guest asking. Nothing leaked, and a member caught up in 0.3 s. A light attack: no flooded hub.
