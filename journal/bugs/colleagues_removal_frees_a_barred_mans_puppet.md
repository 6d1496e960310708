# A colleague's removal freed a barred man's puppet

**How it showed.** An independent test of removals, in `access/colleagues_removal_frees_a_barred_mans_puppet`. Ann barred Mal and his puppet for a removal that missed a move. Cy, who had not heard of it, removed Mal, and Ann served the puppet.

**Cause.** Any removal counted as a repetition, but only a laptop that bars the puppet asks about her.

**Fix.** While any member's place or role hangs on a bar, only an admin who knew of it can end it (`dossier/bars.rs`). That fact is already signed: a laptop records the missed removal as soon as it bars its subject.
The alert stays, and its step, a second removal, names the puppets.

A fresh grant for each key that is kept would also have done. But it would have barred everyone who was kept before, and would revive the waivers of a kept admin.

If Mal is out before anyone has recorded the missed removal, no bar ever began. That is also the history of an honest admin who leaves, and is removed from each dossier by a different colleague.
His invitees go on reading, and an alert names them.

**Cost.** If those two removals cross, an honest admin's invitees are barred until an admin keeps them.

**Test.** `moving_bars::a_removal_by_an_admin_who_has_not_heard_of_a_bar_frees_no_puppet` has both orders.
