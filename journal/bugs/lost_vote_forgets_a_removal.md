# A removal was forgotten with the vote that made it stand

**How it showed.** Cat and Eve removed each other, and Eve was the senior. Ann, the trustee, confirmed Cat's removal of Eve. Bob heard of that vote only as a notice, and his disk
then spoilt both records of notices, or had no room for them. Once he held the two revocations, his copy was called sound, and Eve read what he wrote.

**Cause.** The inventory and the mark both named the revocation, and a bar ended when that was held. But a vote follows its revocation, and without it this one fell.

**Fix.** If the trustees have carried a revocation of someone whose standing rests on notices, both also name the latest votes among the notices. A bar that has only stubs cannot tell the lost revocation
from a fresh one, so a colleague's revocation stands in for it only if the removal is final.

**Cost.** A few ids in the inventory, while the votes are only notices. If such a vote is lost and never comes back, the copy's work waits for a fresh removal or `accept-loss`.

**Test.** `kept_notices::a_vote_that_a_removal_needs_is_missed_though_the_revocation_is_held`, which was seen to fail.

**Attack.** A second engineer lost other word on which a removal rested, on real peers, and Eve read on in three stories: after [a senior's endorsement, or the votes on a trustee](lost_endorsements_forget_a_removal.md),
and after [the removal of an admin who then removed her remover](barred_admin_restores_the_removed.md). Each is fixed.
