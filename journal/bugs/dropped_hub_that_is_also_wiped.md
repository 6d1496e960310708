# Work can be said to be left at a dropped hub that everyone has left, and that is then wiped (a limit)

**How it showed.** In the design of [gaps](../gaps.md). Ann drops a hub, and leaves word of that there. Her clock jumps by a month, so she tries it once more and leaves. The hub then loses its disk.
Ben comes within a month of his last visit, takes it for an ordinary wipe, and is told that his work is left. Nothing is lost from his laptop. With true clocks it takes a second wipe, or a hub that was down at her last try.

**What is fixed.** A laptop that has been away for a month, by the hub's own clock, doubts a wiped hub. So does a first visit that finds no mailbox, or a colleague's unanswered doubt.
For a while any connected colleague lifted that doubt, even a fellow absentee. Now it takes all the other admins, since only they could have dropped the hub
(`a_connected_absentee_does_not_speak_for_a_hub_that_was_dropped_and_wiped`).

**Why the rest has no fix.** Ben's disk and the hub's replies are the same, byte for byte, as after a wipe of a hub that is still listed. So only three things could help, and each gives up something greater.

- Ben could doubt every wipe. Then after each, nobody's work is left until every member has visited, and a wipe costs more than time (promise 23).
- Ann could stay until Ben holds the drop. Then one member who never returns keeps everyone at a hub that was dropped, perhaps for being hostile.
- Ann could stay until the hub's clock agrees with hers. But she sees the same whether her clock has jumped or a hostile hub has stopped its own, so such a hub could keep her for ever. Any bound on that is a time to leave early again.

The same holds for an admin who lists a hub and first visits it after another has dropped it and it has been wiped. To her it is a new hub.

**What is said instead.** "Left" now [claims only what is known](../slips.md#left): the hub holds the work, sealed for Ann, who has not been heard from there.

**Test.** `gaps::at_a_dropped_hub_that_was_left_early_and_then_wiped_nobody_is_said_to_come`.
