# A second spoilt block took stranded work unreported

**Found by** an independent test of disks and backups.

**How it showed.** After a loss was accepted, damage to a stranded block was called mended, and the damaged file was deleted.

**Cause.** Damage was judged by the tips of the graph, and no tip leads to a stranded block.

**Fix.** A load that finds blocks lost holds the stranded ones to the digests in the inventory. One that has gone is a new loss. A digest leaves the inventory when its block is applied.

**Cost.** That report ends only with `accept-loss`, even if a backup brings the work back.

**Test.** The story `lost/second_spoilt_block_takes_stranded_work_unreported`. It failed before.
