# Trustees who were all removed voted in vain

**How it showed.** Three of 100,000 days of the simulator ended with no admin, though honest trustees voted: seeds 26,675, 40,010 and 40,804 of the days of charters.

**Cause.** There were two. A trustee who has voted for a follower of the charter in force can back an appointment only by another charter. Those votes were neither counted towards the leading appointment nor told to removed trustees, so each began
a rival. And a lost charter could not be repeated if every trustee that it might name was removed, since a charter's trustees must be members.

**Fix.** An appointment's backers include those who voted for a charter that upholds it. That charter is told to removed trustees, and the alert offers it if it does nothing else (`acts/appointments.rs`). Where there is no admin and no trustee is left to name,
the repetition of a lost charter names whomever the earlier trustees have appointed (`acts/lost_charter.rs`).

**Cost.** The trustees from before a lost charter can so take the dossier back with `repair`, once all their successors and all admins are out. The rule always let them. A trustee who lacks the text behind the motion still [needs a bundle](dossier_left_with_no_admin.md), as on day 40,804.

**Test.** `trustees_who_are_all_removed_appoint_an_admin` in the simulator's `stories.rs`, which was expected to fail. Its trustees now do all that the alerts offer, for up to four rounds. The command line has no test of these two cases.

**Attack.** Another engineer played 1,500 fresh days of charters, from seed 300,000, and none failed. He then had a hostile trustee write the charter that backs an appointment, and found that
[one which left him sole trustee was offered](appointment_offer_unseats_trustees.md).
