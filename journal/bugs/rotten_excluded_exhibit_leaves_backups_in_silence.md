# A rotten excluded exhibit left the backups in silence

**How it showed.** One bit rotted in an exhibit that waited to be restored. `verify` and the backup passed, and the bundle could not bring it back.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Only exhibits that count were checked.

**Fix.** `verify`, `status` and `bundle write` also cover the excluded exhibits that wait. Only damage to a file that was here counts, since colleagues do not serve those and a removed person could otherwise fail every backup. Dismissing the exhibit ends the report.

**Cost.** `verify` reads those files too.

**Test.** The story `lost/rotten_excluded_exhibit_leaves_backups_in_silence`.
