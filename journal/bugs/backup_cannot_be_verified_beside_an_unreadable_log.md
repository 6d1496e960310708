# A backup could not be verified beside an unreadable log

**How it showed.** `verify FILE` of a sound bundle failed when the home's own log of that dossier was unreadable.

**Who found it.** An independent test of the operator's tools.

**Cause.** It passed on the failure to load the copy with which it only compares.

**Fix.** The file is verified, and the comparison is listed among what is not proved.

**Cost.** None.

**Test.** The story `stops/backup_cannot_be_verified_beside_an_unreadable_log`.
