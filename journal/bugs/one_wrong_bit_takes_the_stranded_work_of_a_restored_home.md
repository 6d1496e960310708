# One wrong bit took the stranded work of a restored home

**Found by** an independent test of disks and backups.

**How it showed.** It vanished from `excluded`, and `verify` and the next backup passed.

**Cause.** Its only copy was one record, which read as empty when it was damaged.

**Fix.** [Facts are kept twice](one_wrong_bit_hides_a_removal_at_the_former_hub.md). The loss of both copies is damage, which is reported until it is accepted.

**Cost.** That work takes twice the room.

**Test.** The story `lost/one_wrong_bit_takes_the_stranded_work_of_a_restored_home`. It failed before. So did `lost/damaged_record_takes_stranded_work_unreported`.
