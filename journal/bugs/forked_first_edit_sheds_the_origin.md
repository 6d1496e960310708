# A barred mover read through a newcomer by forking the edit that names the origin

**How it showed.** Mal, barred, gave Cat her first copy with another first edit, which named no origin or a false one. She then got Ben's text and his records of the bar, read none of the records, and served Mal.

**Cause.** The founder's first edit was whichever had arrived first.

**Fix.** One that counts is preferred, and then one that names an origin. Two that both name one prove the founder hostile, since the first is written with the dossier. He is then barred, and editors withhold their work, until he is removed. [A later fix](forked_account_hides_a_bar.md) widened that.

**Cost.** None without such a fork. After it, a newcomer who kept the false origin does not read the records of other people's bars; a hostile mover could have let those people in anyway.

**Test.** `moving_ties::a_barred_mover_does_not_shed_the_origin_by_forking_his_first_edit`, which failed before the fix.

**Attack.** The mover had a puppet remove him, keeping only the fork, so that the fork was preferred. [The puppet read on](puppet_excludes_the_origin.md), which is fixed.
