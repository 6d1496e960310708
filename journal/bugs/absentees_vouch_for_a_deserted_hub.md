# Work was still said to be left at a hub that everyone else has left

**How it showed.** A tester who attacked [left_at_a_hub_that_everyone_has_left](left_at_a_hub_that_everyone_has_left.md) had two people come back 65 days after a change of hubs. Once the second had posted at the old hub, the first was told that his work was left.
So is anyone whose copy came by an old bundle, at their first visit. Nothing is lost from their own laptop, but the others do not get that work.

**Cause.** Any colleague's post ends the doubt about all of them. A laptop that has never read the mailbox has no doubt at all.

**A fix was built, and undone.** A post spoke only for its poster, until every other admin had posted. A first visit was judged in three ways in turn, and a new tester attacked each.

| A first visit doubted the hub if | What defeated that |
|---|---|
| The mailbox was empty or had lost parcels, and others had chosen the hubs | The recovered founder, a failed `join` beforehand, and another absentee's post. It also warned someone who had just joined. |
| No colleague's operation claimed a time within 30 days | A fellow absentee's new edit hid the age. The only admin of a quiet dossier was warned. |
| No other admin's did, or for a restored sole admin no colleague's | She could first sync with a fellow absentee. |

Then [the last check of the promises](../promise-checks.md) broke *mailbox* in two of four storms with hubs. Their clocks are years out, and members were not told for as long as they waited that their work was left.
By reading, they took a false clock for an absence, and doubted the hub until every other admin had posted. The records keep neither clocks nor reasons, so that is not proved. No time was left for a fourth form, so the whole fix was taken out.

**Fix.** A laptop [records a gap](../gaps.md), and counts only those who have answered it. No laptop's clock or claimed time has a part in that. [One case is a limit](dropped_hub_that_is_also_wiped.md).

**Test.** `left::a_colleague_who_has_been_away_as_long_shows_nothing_about_the_others` and four more in that file, whose steps and assertions are unchanged. The deleted story is back as
`expiry::a_restored_sole_admin_who_meets_an_absentee_does_not_trust_a_deserted_hub`.
