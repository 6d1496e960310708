# A move left awaited work behind unwarned

**Found by** an independent test of disks and backups.

**How it showed.** A copy that waited for a lease was moved with no word of that.

**Cause.** Nothing in a move asked what the copy lacks.

**Fix.** The preview says what is awaited, in the words of `status`. A refusal would let a hostile member block an escape by showing work that he never sends.

**Cost.** A new field in the preview.

**Test.** The story `wrong/move_leaves_awaited_work_behind_unwarned`. It failed before.
