# The vote that was offered for an appointment could give a trustee a veto

**How it showed.** A tester who attacked [appointment_offer_unseats_trustees](appointment_offer_unseats_trustees.md) had Ben back an appointment by a charter under which all three trustees must agree. Cat's alert offered it as her vote. Only its preview said what else it did.

**Cause.** The offered charter's quorum had a lower bound, and no upper one.

**Fix.** It may exceed the present quorum only as far as a majority of the new trustees does (`acts/appointments.rs`).

**Cost.** None.

**Test.** `removed_trustees::nor_is_one_that_gives_each_trustee_a_veto`.
Seen to fail without the fix.

**A tester's attack.** The original script holds. The new bound was read against `Terms`, and no other attack was run.
