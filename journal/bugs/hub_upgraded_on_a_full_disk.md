# A hub that was upgraded on a full disk did not start

**Found by** an independent test of the operator's tools.

**How it showed.** The new program could not open its mailboxes, and the old one refused the upgraded home.

**Cause.** The file of 0.3.0 lacks some tables, and making them takes room.

**Fix.** The hub spends its megabyte of ballast on them, and fills that again when there is room.

**Cost.** Until then it has less room for removals. A hub of 0.3.0 that had already spent its ballast still needs some room made, and says so.

**Test.** `stops/hub_upgraded_on_a_full_disk_starts_in_neither_version`. It needed the old program, and now starts from the hub that 0.3.0 stored for the tests.
