# Work can be said to be left at a hub that was dropped and has also lost its disk (open)

**How it showed.** In the design of [gaps](../gaps.md), and then in the simulator. Everyone has left a dropped hub, and its disk is wiped. Ben comes back, and doubts it. Cy comes with a copy that has no
record of that mailbox, finds one in use from which nothing is lost, and answers Ben as someone who has missed nothing. Both are told that their work is left. Nothing is lost from their laptops.
The same follows if false clocks made the others leave early, and the hub is wiped within a month of Ben's last visit.

**Cause.** The only record that a parcel was missed is the hub's, and a wipe takes it.

**What was tried.** A returning laptop judges a wipe by the hub's own clock, and a first visit doubts a hub that has no mailbox. Those leave only the cases above. Two more were considered and not built.
If every wipe opened a gap, then after each one nobody's work would be left until every member had visited. If a first visit took on any doubt that it read, one member could cancel each newcomer's "left".

**A likely fix.** A Report could say that its gap is a doubt of the hub, and a first visit with a copy from elsewhere could withhold its word without doubting for itself.

**Test.** `gaps::an_absentees_first_visit_does_not_vouch_for_a_hub_that_was_dropped_and_wiped`, which is expected to fail.
