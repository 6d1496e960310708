# A dispute about whoever listed a hub stops "left", while an invited member stays away (open)

**How it showed.** The audit with two hubs broke *mailbox* at seed 73101. The founder, who had listed the hubs, was removed and revoked in turn, and had let in a key that never comes. Every member was then told that this key
"may not have heard of this hub", for as long as they waited. A story of the same shape fails on the programs of 0035fbc6 too.

**Cause.** A revocation that has fallen would have excluded the listing. Whoever holds it, and not what felled it, goes by another list. So a member counts only once she is seen to hold the whole dispute (`Listing::of`), and
someone who has no copy yet never is.

**Fix.** None was tried. It was found too late for a change to be checked, and the warning errs on the safe side. Someone who has no copy could be presumed to go by her ticket, but a first copy that she takes from a
colleague in mid-dispute would make that false.

**Test.** The story `wrong/dispute_about_a_hubs_lister_stops_left_while_a_guest_stays_away`, which is expected to fail.
