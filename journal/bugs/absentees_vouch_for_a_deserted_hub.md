# Work was still said to be left at a hub that everyone else had left

**How it showed.** A tester who attacked [left_at_a_hub_that_everyone_has_left](left_at_a_hub_that_everyone_has_left.md) had two people come back after 65 days. Once the second had posted at the old hub, the first was told that his work was left.
So was someone whose copy had come by bundle, at his first visit.

**Cause.** Any colleague's post ended the doubt about all of them. A laptop that had never read the mailbox had no doubt at all.

**Fix.** A post speaks only for its poster. The doubt about the rest ends once every other admin has posted, since one who had dropped the hub would say so there.
A copy that is whole before it first reads a mailbox doubts that hub too, if no other admin's operation in it claims a time within 30 days. If they have signed nothing, their grants count (`absence.rs`).

**Cost.** The warning is needless more often. While an admin stays away, it names each colleague who has not posted since. An admin whose clock is far ahead, or who was away too and has handed over new work, can hide the age of a copy that has never visited.

**Test.** `left::a_colleague_who_has_been_away_as_long_shows_nothing_about_the_others`, and the test after it.
Seen to fail without the fix.

**Attack.** The first fix judged a first visit by what the mailbox held, and by who had listed the hub. A second tester broke that three ways: with the recovered founder, with a failed `join` beforehand, and with another absentee's post. It now goes by the age of the copy, and the test has the last two. The first is `left::nor_is_a_founders_old_copy_in_which_nobody_else_has_signed`.

A third tester found that the age went by any colleague. So a fellow absentee's edit hid it, and the only admin of a quiet dossier was warned. It now goes by the other admins, as the two tests after that one show.

A fourth found that this left no doubt for the only admin, restored from before her own change of hubs. Such a copy now goes by all her colleagues: `left::unless_her_copy_is_restored_from_before_a_change_that_she_may_have_made`.

**A tester's attack.** A fifth tester found that the restored admin is now warned, also with two deserted hubs of which one was down at first. It did not hold when she synced with a fellow absentee before her first visit: she was then told that her work was left. The version that went by any colleague warned her.
