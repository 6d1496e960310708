# Expired work was said to be left

**How it showed.** The story of this name.

**Cause.** Coverage was a running total of labels, and nothing ever took it back. A hub told only those who had not read a parcel that it was lost.

**Fix.** Each page says through which serial parcels may be gone, and each label the earliest on which it rests. When the two meet, coverage goes back to the members' own word, and the rest is posted again, with growing pauses. Everyone reports at least weekly. The pauses first began at the third loss and ended only with the next poll, so a hub that was wiped three times broke the promise of ten seconds. They now begin at the eighth, and a visit follows each.

**Cost.** About once in 30 days, what members have not reported holding is posted again.

**Test.** `testing/mail-sim/tests/mailbox/left.rs`: `an_author_hears_that_her_parcels_have_expired…`, `a_hub_that_keeps_losing…`, and the random stories of `departure.rs`. Only the story was seen to fail. The random stories then found that half a first copy could say "left", in 13 seeds of 1,200, so it now says nothing.

**Attack.** A second engineer found that the loss of a stranger's junk [counts as a loss too](junk_in_a_mailbox_pauses_its_members.md). The test of pauses had been given more visits when they were made to begin later, so `the_first_seven_losses…` now pins each pause to the second.
