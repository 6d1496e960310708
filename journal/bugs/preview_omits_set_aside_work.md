# A preview left out work that was set aside

**How it showed.** `access/preview_omits_set_aside_work`: a revocation's preview named nobody else, and signing it removed a colleague and excluded her text.

**Cause.** The act was rehearsed without the work that is set aside, which comes back when the revocation behind it falls.

**Fix.** Any act but a plain grant is described on the whole copy. The check at the yes needs no such copy, since it covers each revocation that the act makes fall. If the set-aside work is itself lost, the preview cannot show it, and the dossier is reported as damaged.

**Cost.** Such a preview reads the set-aside work, which takes a second or two where there is any.

**Test.** `set_aside::a_preview_shows_what_work_that_is_set_aside_would_do_once_it_counts_again`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
