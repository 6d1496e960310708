# An exhibit stayed behind unless its holder ran `follow` to the end

**How it showed.** In the story `lost/exhibit_stays_behind_without_follow`, its only holder came to the new dossier by a ticket, and nobody could open it there.

**Cause.** Only the last step of `follow` linked the files across.

**Fix.** Whenever an exhibit that a dossier lists is listed, read or asked for, it is looked for in the dossiers that were moved there. Freeing it takes their link too, or no space would be freed.

**Cost.** A look at the summaries for each exhibit that is not here.

**Test.** `exhibits::an_exhibit_follows_a_move_though_its_holder_comes_by_a_ticket`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer found that the file still stayed behind after an escape, whose pointer is excluded. Joining now brings it along, once the user trusts the mover (`exhibits::an_exhibit_follows_an_escape_whose_pointer_has_been_excluded`). A third found that this [gave files to a false move](false_move_draws_out_exhibits_and_removals.md).
