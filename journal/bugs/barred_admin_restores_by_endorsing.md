# A barred admin still restored a removed person, by any means but his own revocation

**How it showed.** An engineer who attacked [the fix for his revocations](barred_admin_restores_the_removed.md) had Eve revoke her remover, and Sam, who was barred, endorse that. She read what Bob wrote next.
Trying its neighbours, we found that the votes of barred trustees did the same, as did a fresh grant from Sam, and one from a member whom he had promoted.

**Cause.** The fix looked for one kind of operation. And any old grant to Eve, though its seat was closed, put her among the people who are served.

**Fix.** The rule is run again without what the barred have signed, and whoever is a member only with it is barred (`bars.rs`). Still heeded are a key's first seat, and what is known to have come before the loss, unless it is or endorses a revocation.
This is done before any bar is lifted, and before the loss is accepted too, or the person who was restored could lift his bar by repeating his removal.

**Cost.** While a removal is lost, each review of access decides the permissions once more. The copy cannot tell what that removal kept, so it may bar someone who rightly owes their place to an old revocation, vote or promotion by its subject.
That lasts until the removal is back or repeated, they are given their role again, or `accept-loss --readmit`.

**Test.** `kept_notices::nor_by_endorsing_her_own_revocation_of_her_remover`, and the three other `nor_by` tests beside it, which failed before the fix. `nor_can_she_then_lift_his_bar_by_repeating_his_removal` was written afterwards.

**A tester's attack.** The original script holds, and a fresh grant by the barred admin earned nothing by itself. It was broken in two ways, 3 of 3 each. A reader whom he had promoted removed and readmitted him, which lifted his bar. Someone whom he had restored was sent the withheld text once an honest admin removed her again.
