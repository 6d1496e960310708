# A barred admin undid a waiver by signing it again

**How it showed.** Ann waived Dee's removal. Mal, her junior and barred himself, signed the same waiver in place of hers, and Dee was cut off again, with everyone whom Dee had cleared.

**Cause.** Only the latest waiver was read, and his counts for nothing.

**Fix.** Every waiver is read, and one by an admin who is not barred is enough.

**Cost.** None.

**Test.** `moving_bars::a_barred_admin_does_not_undo_a_waiver_by_signing_another_in_its_place`, which failed before the fix.

**Attack.** The other direction was played: Mal waived Dee's removal, and Ann then repeated Mal's, as her alert told her to. [That brought his waiver into force](repetition_revives_a_barred_admins_waiver.md), which is fixed.
