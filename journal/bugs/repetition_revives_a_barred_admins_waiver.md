# Repeating a barred admin's removal let in whomever he had waived

**How it showed.** The removals of Mal and Dee had both missed a move, and Mal had waived Dee's. That counted for nothing until Ann repeated Mal's removal, as her alert told her to. Then she served Dee, and the alert about Dee went. No altered program was needed.

**Cause.** A waiver was ignored only while its author was barred, and a repetition ends the bar.

**Fix.** It is also ignored if its author has been removed with his bar unwaived, or was let in only by such a person and has been removed. One function now works out both sets.

**Cost.** An honest waiver by such an admin must be signed again by another.

**Test.** `moving_bars::nor_does_his_own_waiver_come_into_force_when_his_removal_is_repeated`, which failed before the fix.

**A tester's attack.** 14 variants, each also asked of a newcomer and after a kill. Twelve held. It broke when the barred admin's appointee is demoted, or is left seated against the alert's hint.
