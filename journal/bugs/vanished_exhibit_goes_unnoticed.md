# An exhibit whose file had vanished, or had rotted after a move, went unreported

**How it showed.** A second engineer deleted an exhibit's file, and separately damaged one that two dossiers shared. Neither was reported as damage.

**Cause.** A missing file looked like one that had never been fetched. A damaged one was linked again from the old dossier, where the damage had not been met.

**Fix.** A record says that a file should be here, and freeing removes it first. A file that is missing in spite of it counts as damaged in every segment (`exhibits/custody.rs` in the node). A file that is known to be damaged is not linked again.

**Cost.** One small record for each file. A file that an earlier version stored is given one when its dossier is opened, which lists its folder. One that vanished before then leaves no trace.

**Test.** In `exhibits`: `an_exhibit_whose_file_has_vanished_is_reported_unless_it_was_freed` and `damage_to_an_exhibit_that_two_dossiers_share_is_found_and_mended_in_the_new_one`.

**Attack.** A third engineer added rotten and vanished files to the random stories of `moving_at_random`. A fourth showed that a file with no record still vanished unreported, and fixed that (`an_exhibit_that_an_earlier_version_stored_cannot_vanish_unreported`, which deletes the record to stand for an old home).
