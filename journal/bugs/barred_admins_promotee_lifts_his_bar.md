# A reader whom a barred admin had promoted lifted his bar

**How it showed.** An engineer who attacked [the fix for a barred admin's endorsements](barred_admin_restores_by_endorsing.md) had Sam, who was barred, make Ed an admin. Ed removed Sam and let him back in, and Bob then served Sam.

**Cause.** A repetition or a readmission lifted a bar if its author was not barred. Ed was a member in his own right, though no admin.

**Fix.** It must also stand when the rule is run without what the barred have signed (`Bars::is_trusted`). What the laptop's own user signs still counts.

**Cost.** An honest admin whom only the barred one promoted may be unable to lift his bar on a colleague's laptop. Another admin can, or `accept-loss --readmit`.

**Test.** `repeated_removals::a_reader_whom_only_he_has_promoted_cannot_lift_his_bar`.

**A tester's attack.** A tester had the promotee readmit a removed editor instead of the barred admin himself. It did not hold once a colleague removed her again, since the denial of text does not ask whether her grant was unfounded.
