# Members were told to follow a removed admin

**How it showed.** In the story `access/members_are_told_to_follow_a_removed_admin`, Ben followed Mal although he held his final removal.

**Cause.** Any pointer that counted was followed, and a removal keeps the work that it saw.

**Fix.** `dossier/moving.rs` in the core gives each pointer a doubt: excluded, its author no longer an admin, outdone by a rival, or replaced. Only one with none makes a dossier count as moved. The others raise an alert, and are followed only by `--despite-doubt` or a ticket.

**Cost.** If the mover stops being an admin of the old dossier, the name means both dossiers again, and they must be given by id.

**Test.** `moving_origin::the_move_of_an_admin_who_was_then_removed_is_followed_only_by_an_override`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
