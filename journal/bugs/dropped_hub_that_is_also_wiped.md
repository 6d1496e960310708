# Work can be said to be left at a dropped hub that was left early and then wiped (open)

**How it showed.** In the design of [gaps](../gaps.md). Ann drops a hub, and leaves word of that there. Her clock jumps by a month, so she tries it once more and leaves. The hub then loses its disk.
Ben comes within a month of his last visit, takes it for an ordinary wipe, and is told that his work is left. Nothing is lost from his laptop. Any colleague who still uses the hub puts the word back.

**Cause.** The only record that a parcel was missed is the hub's, and a wipe takes it.

**What was tried.** A laptop that has been away for a month, by the hub's own clock, doubts a wiped hub. So does a first visit that finds no mailbox, or a colleague's unanswered doubt. Those leave this case, and a first visit to such a hub while a fellow absentee is connected.
Two more were considered and not built. If every wipe opened a gap, then after each one nobody's work would be left until every member had visited. If a dropped hub's own clock said when to leave it, a hostile one
could keep its members for ever.

**A likely fix.** Leave a dropped hub that answers only when both clocks say so, up to some number of visits.

**Test.** `gaps::a_dropped_hub_that_was_left_early_and_then_wiped_is_not_trusted`, which is expected to fail.
