# A barred mover's puppet read on by excluding the edit that names the origin

**How it showed.** Mal's removal had missed his own move. He forked his first edit in the new dossier, and had a puppet remove him there, keeping only the fork. Ben, who had come by a ticket and knew of the removal, then served the puppet his new text.

**Cause.** [A first edit that counts is preferred](forked_first_edit_sheds_the_origin.md), and this one named no origin.

**Fix.** A laptop keeps any origin that the dossier has named. A first edit is upheld, though it is excluded, once a colleague has recorded something of its origin. And each record of a bar follows that edit and the move's own records, so that nobody gets it without them.

**Cost.** Two small writes when a moved dossier is first opened. A removed founder and an editor can together give any dossier an origin, and so replay an admin's removal from another dossier until it is waived; a sitting founder always could.

**Test.** `moving_ties::nor_by_having_his_puppet_exclude_the_edit_that_names_it`, whose two cases with a fork failed before the fix.

**Attack.** The fork was made to name a false origin, where the test's names none. The puppet then read, both through a colleague who had the fork first and through one who had the true edit first. [That is fixed](forked_account_hides_a_bar.md).
