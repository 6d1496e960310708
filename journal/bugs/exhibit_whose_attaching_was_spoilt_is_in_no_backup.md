# An exhibit whose attaching was spoilt was in no backup

**Found by** an independent test of disks and backups.

**How it showed.** The backup passed, and had the ciphertext, but the exhibit could not be had from it.

**Cause.** Its key and name were only in a record of the home.

**Fix.** They travel among the signed stranded packs, and count only as the work of whoever carried them.

**Cost.** A new kind of entry in a bundle, which earlier versions keep and pass over.

**Test.** The story `lost/exhibit_whose_attaching_was_spoilt_is_in_no_backup`. It failed before.
