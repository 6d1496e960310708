# A sealed backup with no dossier lost to a first start

**How it showed.** An independent test of the operator's tools, in `stops/sealed_backup_with_no_dossier_loses_to_a_first_start`. Ben could not join, since the first start's key stayed in use.

**Cause.** With no log to try the keys on, any key in the clear won.

**Fix.** No start makes a key beside another, so the one whose files came later is the restored one. Simply to prefer the sealed key would break the reverse case.

**Cost.** It goes by the files' times of change. If those mislead, the other key is kept all the same.

**Test.** `sealing::a_sealed_backup_with_no_dossier_wins_over_a_first_start`.
