# Half a copy that had lost its notices never sent again

**Found by** a storm of the audit.

**How it showed.** Bytes were flipped on a disk in the middle of a first copy. The copy was then completed, and kept all its user's work to itself for good.

**Cause.** Its records of notices were unreadable, and no inventory said whom they had removed. A copy in that state sends nothing until its user accepts the loss.

**Fix.** That does not apply to a copy that was still incomplete. It is completed only by a member who first tells it of every removal, as an empty disk is.

**Cost.** If the lost word was known only to its first source, it serves that removal's subject until it hears again, as its second source does.

**Test.** `soundness::half_a_copy_that_has_lost_its_notices_sends_again_once_it_is_whole`.
