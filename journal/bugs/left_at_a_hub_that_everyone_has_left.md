# Work was said to be left at a hub that everyone else had left

**How it showed.** In an attack on [left_at_a_hub_that_a_member_does_not_know](left_at_a_hub_that_a_member_does_not_know.md). Ann replaced the hub while Ben was away. After 30 days the others left the old one, and the news of the change expired there.
Ben came back, and was told that his work was left. Nobody ever came for it.

**Cause.** Whoever had once known of a hub was presumed to come to it for ever.

**Fix.** A laptop that has not read a mailbox for over 30 days, and finds that it has missed parcels, counts only what each member has said that they hold, until a colleague posts there (`absence.rs`). It says why, and to ask for a fresh ticket if that lasts.

**Cost.** Up to twelve bytes in the mailbox's record. If the hub has not changed, the warning is needless until a colleague's next visit, or their next report if they have nothing to leave.

**Test.** `left::someone_who_has_been_away_for_over_a_month_is_not_told_so_until_a_colleague_comes`. The story above failed on real programs before the fix, with their clocks put forward.

**A tester's attack.** It broke twice. A second returner's post ends the doubt, and a laptop that never read the mailbox has none (3 of 3 each). [A gap](../gaps.md) has since replaced this fix.
