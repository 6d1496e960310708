# One wrong bit hid a removal at a former hub

**Found by** an independent test of disks and backups.

**How it showed.** A laptop stopped visiting a dropped hub, missed the removal that waited there, and left new text for its subject.

**Cause.** `hubs-in-use` was kept once. A damaged or unreadable one was taken for an empty list, and written over. Most records were kept and read in that way.

**Fix.** The list of records now has three kinds. A *fact* is synced and kept twice, and opening its home or dossier mends one copy from the other, which also gives older homes their second copies. Eighteen records became facts.
`Records::find` tells a damaged record from an absent one. A dossier does not open while the disk refuses to read a fact on which removals or backups rest. Without `hubs-in-use`, it uses every hub that its history has dropped.

Records whose loss costs only trouble, and those on the path of typing, stay single. So do the invitations: losing them shuts a door, while an old second copy could open one.

**Cost.** Two more syncs for each write of a fact, and about 30 small reads for each load. A home has more files.

**Test.** The story `access/one_wrong_bit_hides_a_removal_at_the_former_hub`. It failed before. So does `each_fact_outlives_either_copy_and_is_damaged_without_both`, for want of the second copies.
