# A barred admin lifted a bar that the earlier program had recorded

**How it showed.** In a dossier that was moved before there were transcripts, Mal was barred by [a revocation without its past](earlier_record_of_a_bar_lapses.md). He signed the waiver by which a move says that it left the transcript out, and Cat served him.

**Cause.** That waiver was believed of any admin, at any time.

**Fix.** It is read only among the records and waivers that directly follow the founder's first edit.

**Cost.** None.

**Test.** `moving_hindered::nor_does_a_barred_admin_end_that_by_saying_later_that_it_did`, which failed before the fix.

**Attack.** The mover can put that waiver where it is read, by forking his log just after the first edit. With a mebibyte of false records behind it, a colleague who got her first copy from him read none of the true ones.
[That is fixed](forked_account_hides_a_bar.md).
