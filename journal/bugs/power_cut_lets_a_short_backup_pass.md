# A power cut let a short backup pass

**Found by** an independent test of disks and backups.

**How it showed.** A laptop forgot that it lacked work which had expired at a hub.

**Cause.** Each visit renamed an unsynced file over the only record of that.

**Fix.** That record is now [synced and kept twice](one_wrong_bit_lets_a_short_backup_pass.md).

**Cost.** As there.

**Test.** The story `wrong/power_cut_lets_a_short_backup_pass`. It failed before.
