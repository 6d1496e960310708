# A log lost a removal with the work that it followed

**Found by** the audit's storms, which could break *convergence* or *exhibits* in this way.

**How it showed.** Eve gave Ann a long report. Ann removed her, and lost her log before any member had either. The removal came back from its proof as a notice. Eve was cut off, but stayed on the roster until an admin repeated it.

**Cause.** A [spare](../proofs.md) had only what a colleague is sent with word of a removal: 6 KiB of its past, or about a hundred scattered keystrokes. That bound is for thin lines, and a disk does not need it.
A storm types that much in one partition.

**Fix.** The author of a removal or a vote also keeps up to 152 KiB of its past, less what two connected members hold. By count that is some 2,500 scattered keystrokes, and a full-sized storm types 4,000 in all.

It has a record of its own. In that of the proofs it would have been written again at every change, read at every load, and a far larger target for the same flipped bits that spoil the log.
It is not synced, since a power cut does not lose the log.

**Cost.** One pack and one unsynced write at each own removal that follows over 4 KiB of such work. Neither was timed. A load reads it only if one of the user's operations is a notice.

**What remains.** A removal still waits for an admin if it follows more than that on lost disks alone, if the ledger has over 1,024 operations, or if its author's whole disk is lost with over 6 KiB of its past that no member holds.
No bound cures that: [it is a limit](removal_lost_with_its_authors_disk.md). A storm can meet the last case, if it also takes the disk of whoever wrote that work, or that was the attacker.

**Test.** `proofs::so_it_does_if_it_follows_a_long_report_that_no_member_holds`.
