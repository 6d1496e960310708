# A restored home took a new, empty hub for heard

**Found by** an independent test of restored homes and hubs.

**How it showed.** A laptop and its hub were lost together. One visit to the new hub ended the restored home's listening, and it served someone whose removal it had forgotten.

**Cause.** Any hub that was not known to have lost parcels was enough.

**Fix.** A mailbox that nobody has used counts as a wiped one, unless there is only one colleague, whose own word would do too. The first fix also distrusted a hub that the user had listed before the backup, so her invitees could not join.

**Cost.** Such a home must hear two colleagues, or be given one by `sync --with`.

**Test.** `restored::a_hub_that_nobody_has_used_does_not_speak_for_several_colleagues`.
