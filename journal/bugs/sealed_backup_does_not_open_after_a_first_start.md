# A sealed backup did not open after a first start

**How it showed.** A sealed home was unpacked over a new one that had been started once. The unused key won, and the dossiers were called another key's.

**Who found it.** An independent test of backups, keys and services.

**Cause.** A key in the clear was the home's own if it opened any one record.

**Fix.** Logs outrank records. Beside another key's sealed files, a clear key must open a log if there is any. Unlocking then moves it aside and seals it.

**Cost.** None.

**Test.** `a_sealed_backup_that_is_unpacked_over_a_first_start_opens_and_seals_the_other_key` in the store's `keys.rs`.
