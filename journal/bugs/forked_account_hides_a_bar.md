# A barred mover's puppet read on by a second account of the move

**How it showed.** Mal's removal had missed his own move. He forked its *account*, which is the edit that names the origin and the records after it, and his puppet read Ben's new text in four ways.

- The fork named a false origin, and the puppet removed Mal and kept it. Cat had that first, and kept it.
- Ben had the true edit first, and gave it up for that fork before he heard of the removal.
- The fork followed the puppet's grant, so that the puppet seemed to have come along.
- The fork came just after the true first edit, and held so many false records that none of Mal's were read.

**Cause.** [A fork barred the founder](forked_first_edit_sheds_the_origin.md) only if it was of the first edit, and only while he was a member. Who had come along was taken from the fork.

**Fix.** A fork anywhere in the account bars the founder and everyone whom only he has let in, trusting only the other founding admins. That lasts until one of those, or someone whom they let in, removes him.
Once anyone else has, it lasts only if such an admin is left and the other account counts or has a colleague's record after it. Otherwise a removed founder could stop the work by a fork.
A laptop also never gives up an origin that it holds for another.

**Cost.** None without such a fork. With one, the editors and readers who came along are barred too until the founder is removed, where before they only kept their own work back. An honest founder is taken for a forker if his disk loses part of a long account and he accepts that loss; he can then move the dossier again.

**Test.** The tests of `moving_forks`. Four failed before the fix, and the fifth shows that a removed founder gains nothing by it.
