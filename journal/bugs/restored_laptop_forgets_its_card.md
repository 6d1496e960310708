# A restored laptop forgets its owner's card

**Found by** an independent test of the operator's tools.

**How it showed.** After `recover --backup`, `device` said "You have one key, and no card" and advised `device setup`, though the restored dossier held the card. A new dossier had only the one key. A sync with the second computer changed nothing, and the dossier refused the new card that the advice led to.

**Cause.** The record `key-card` is not in the backup, and only `note_arrivals` (`crates/tideline/src/people/fetching.rs`) reads the card from a dossier. `take_in` (`backup/restoring.rs`) does not.

**Fix.** Each history that is taken in is asked for her card, as after `join --all`.

**Cost.** None seen.

**Test.** The story `wrong/restored_laptop_forgets_its_card`. It failed before.
