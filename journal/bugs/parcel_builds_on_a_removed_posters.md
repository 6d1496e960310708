# Work that is "left at the hub" cannot be collected if it builds on a removed poster's parcel (open)

**How it showed.** An engineer who attacked [the fix for parcels that build on work set aside](parcel_builds_on_work_set_aside.md) found it on real peers, three times in three. Ann removed Dee and told only Cy, who set
3 MB of Dee's excluded work aside. Dee, unaware, left one more edit at the hub. Ben, unaware too, collected it, typed inside it, and was told that his work was left. Cy visited twice and did not get his edit.
She was told that work was missing, and it came once Ben had visited again. Nothing is lost.

**Cause.** Ben believes Dee's label, and leaves her edit out of his pack. Cy cannot take Dee's parcel, which builds on what is set aside. So she doubts Dee, and a finally removed poster who is doubted is shunned (`Mailbox::shuns`).
When Ben's pack then lacks an ancestor, the visit brings back what is set aside, but its second try skips Dee's parcel. Nor would admission take a removed sender's word that her own work is needed, once her allowance is used up.

**What was tried.** The visit went back to every parcel that it had not taken, nobody was shunned on that second try, and Dee's parcels were taken as if Ben had relayed them. Cy then had his edit in one visit. But she also took a later parcel of Dee's that nobody needed, so a removed person
would get past both the shun and her allowance whenever a member's pack lacked an ancestor, which a hub can arrange. That is worse than the delay, and was not kept.

**A likely fix.** Stage the removed poster's packs together with the member's, and admit them, as relayed by that member, only as far as they lie in the past of his pack. They may be on different pages of the mailbox.

**Test.** `an_edit_that_builds_on_a_removed_posters_parcel_is_collected_with_that`, in `testing/mail-sim/tests/mailbox/spared.rs`, is expected to fail. The one after it shows that the edit comes when its author returns.
`a_removed_poster_has_no_more_taken_than_a_members_edit_needs` fails with what was tried, and any fix must pass it.
