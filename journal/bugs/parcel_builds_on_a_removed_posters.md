# Work that is "left at the hub" cannot be collected if it builds on a removed poster's parcel

**How it showed.** An engineer who attacked [the fix for parcels that build on work set aside](parcel_builds_on_work_set_aside.md) found it on real peers, three times in three. Ann removed Dee and told only Cy, who set
3 MB of Dee's excluded work aside. Dee, unaware, left one more edit at the hub. Ben, unaware too, collected it, typed inside it, and was told that his work was left. Cy visited twice and did not get his edit.
She was told that work was missing, and it came once Ben had visited again. Nothing is lost.

**Cause.** Ben believes Dee's label, and leaves her edit out of his pack. Cy cannot take Dee's parcel, which builds on what is set aside. So she doubts Dee, and a finally removed poster who is doubted is shunned (`Mailbox::shuns`).
When Ben's pack then lacks an ancestor, the visit brings back what is set aside, but its second try skips Dee's parcel. Nor would admission take a removed sender's word that her own work is needed, once her allowance is used up.

**What was tried.** The visit went back to every parcel that it had not taken, nobody was shunned on that second try, and Dee's parcels were taken as if Ben had relayed them. Cy then had his edit in one visit. But she also took a later parcel of Dee's that nobody needed, so a removed person
would get past both the shun and her allowance whenever a member's pack lacked an ancestor, which a hub can arrange. That is worse than the delay, and was not kept.

**Fix.** When a member's pack lacks an ancestor, the second try also fetches former members' packs, shunned or not, and keeps them at hand (`disowned.rs`). They are read into a draft with the member's
pack, and only those that hold some of its past are admitted, whole, as relayed by him. Their labels have no say in that. Admitting them with his pack in one batch was tried first, but a batch is limited to
one pack's work, which 700 kB of typed text exceeded.

**Cost.** A member's pack that lacks an ancestor can make a visit fetch 4 MiB more, and read it up to 32 packs' work. Beyond those limits the work comes when its author returns, and the recipient is told that she lacks it.

**Test.** All of `testing/mail-sim/tests/mailbox/spared.rs`. `a_removed_poster_has_no_more_taken_than_a_members_edit_needs` fails with what was first tried.
