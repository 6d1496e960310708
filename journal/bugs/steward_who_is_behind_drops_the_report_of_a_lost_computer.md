# A steward who is behind drops the report of a lost computer (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ann let in Dee's card while Ben, the steward, was away. Dee reported her second computer lost, and Ben was not among the silent. When he then heard of the card he had no alert, left the key in, and sent it his new text.

**Cause.** `take_strikes` (`tideline/src/people/strikes.rs`) keeps a key's own strike only if some dossier here names that key, and answers `will_act` all the same. `lose_device` and `keep_telling_of_losses` count any answer as told, the second for the rest of the run.

**Fix.** A peer keeps a colleague's report of a key that it has yet to hear of, and acts on it when the key's grant comes.

**Cost.** Each known colleague can make a peer keep eight signatures. A ninth unknown key from one colleague is still dropped.

**Test.** The story `access/steward_who_is_behind_drops_the_report_of_a_lost_computer` is expected to fail.
