# A lost parcel was never mentioned, if a visit in the background met it first

**How it showed.** The hub spoilt the label of Ann's parcel. Ben's running peer met it, and his next `sync` said "You have collected what was waiting at a hub". His text lacked her edit.
The engineer who made [`sync` say what it had not collected](sync_says_collected_on_a_full_disk.md) noted it as a limit of that fix.

**Cause.** `sync` compared a count of losses before and after its own visit, and the count was not saved.

**Fix.** A mailbox's record says whether there is a loss of which the user has not been told. The next `sync` that has nothing else to say of what it lacks tells it (`take_untold_loss`).

**Cost.** The record has one more byte at its end, and an earlier record is read as before. The warning may come after a colleague has already left the work again, since nothing can show that.

**Replaced.** Later runs of `sync` still said that they had collected what was waiting. The flag has given way to [a gap](../gaps.md), which lasts until it is answered.

**Test.** `sync_says_that_a_visit_in_the_background_met_such_a_parcel`, which failed before the fix. `sync_says_so_again_until_what_that_parcel_held_comes` failed until the gap. Both spoil a label, and neither lets a parcel expire.

**A tester's attack.** A tester let parcels expire at a real hub. When later work followed the expired parcel, `sync` said that work was lacking. When the whole mailbox had expired, no `sync` said so. The fix also made one case worse: a newcomer who has everything is told once that she may lack work, if older parcels have expired at the hub.
