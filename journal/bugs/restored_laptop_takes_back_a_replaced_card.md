# A restored laptop takes back a replaced card (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** After `device setup --replace`, one dossier had the old card and another the new. Which one a restore took was by chance. `device lost` then said "that is not the phrase of your card", and a new dossier let in both further keys of the mislaid phrase.

**Cause.** `adopt_card_in` takes the card of whichever dossier is restored first, and the files' names are random. The backup does not hold the home's own card. By reading, `join --all` chooses in the same way.

**Fix.** Each file's label records the home's own card, and a restoring takes it from there. `join --all` still takes a dossier's.

**Cost.** A new card has every history written again.

**Test.** The story `access/restored_laptop_takes_back_a_replaced_card` is expected to fail.
