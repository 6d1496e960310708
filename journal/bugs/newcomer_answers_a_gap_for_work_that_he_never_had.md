# A newcomer answered a gap for work that he had never had

**Found by** an independent test of the core.

**How it showed.** Dee left work at the hub. Ann, who had not collected it, let Ben in by a bundle and was away for a month. Ben used the hub throughout, and Dee's parcel
expired. On her return Ann was not told that she might lack work, and her backup passed without it.

**Cause.** A gap opened only for parcels beyond the cursor. Ben's had passed one that was not sealed for him, so he had no gap, and his answer ended Ann's.

**Fix.** A laptop records how far the mailbox went at its first visit. If the hub then loses parcels, that opens a gap, unless a colleague without one has
meanwhile left a Copy or a Report whose tips are held. A first copy from the hub comes with such a Copy. Until then its own Copy does not claim
to have missed nothing. A first attempt lacked that, and failed: Ben read his own Copy, and took it for an answer.

**Cost.** Someone who joins away from the hub, and whom no colleague follows there before a parcel expires, is told that he may lack work until one does.

**Still open, and not attempted.** The tester saw the same of someone who was let back in, whose first visit is long past.
That needs the hub to say which members' parcels it has not shown.

**Test.** The story `wrong/newcomer_answers_a_gap_for_work_that_he_never_had`.

**A tester's attack.** It broke. Ben's report asked for nothing, so Ann's next visit did not vouch for him, and a month later both had gaps for nothing. He now reports at once, and asks for an answer
until he has had one. Whoever found the mailbox empty needs none, though the fix at first took her own first post for an earlier parcel. The story is `stops/newcomer_who_missed_nothing_cannot_end_a_gap`.
