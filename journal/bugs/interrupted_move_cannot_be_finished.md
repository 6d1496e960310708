# An interrupted move could not be finished by a running peer

**How it showed.** In the story `stops/interrupted_move_cannot_be_finished`, each repetition failed with "in use by another tideline process".

**Cause.** The repetition opened the half-made dossier's log a second time.

**Fix.** It shares the fix of [resumed_move_copies_nothing](resumed_move_copies_nothing.md). A dossier that an earlier attempt wrote is whole, and is not opened or written again.

**Cost.** None of its own.

**Test.** `moving::a_killed_move_is_finished_by_a_running_peer_whatever_was_typed_in_the_new_dossier`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** The test puts the home into the state that a kill would leave, since that moment is now too short to hit. A second engineer added one that really kills a move as its dossier appears, and it passed (`moving::a_move_that_is_killed_as_its_dossier_appears_is_whole_in_the_end`). Another engineer killed `attach`, `move`, `follow`, `--destroy-for-ever` and `bundle read` at their syncs, renames and links, and failed their syncs and writes, 163 times in all. Running the command again finished it each time, with no third dossier and nothing lost. `moving_killed` now does the like at random.
