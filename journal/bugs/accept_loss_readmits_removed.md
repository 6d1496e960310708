# Accepting a loss readmitted the removed

**How it showed.** `access/accept_loss_readmits_removed`: damage took a grant and its revocation, and after `accept-loss` the person brought the grant back.

**Cause.** Accepting emptied the inventory, and asked for `--readmit` only about people who looked like members at that moment.

**Fix.** A bar outlasts the acceptance, in `bars.rs`. It ends when the very revocations that stood are back, when someone who is not barred removes the person afresh and they stay out, when the user grants them a role, or by `--readmit`. Lifting it on any standing removal would not do: someone who was removed twice could bring back the first removal, and then the grant that followed it. `status` names whoever is barred, and a move leaves them behind. Of two copies of the inventory the newer is read, so putting an older one back lifts no bar.

**Cost.** A bar binds only this computer. A colleague who never had the removal still serves its subject, and `accept-loss` says so.

**Test.** `soundness::a_bar_outlasts_an_accepted_loss_until_its_subject_is_readmitted`, and `disks::a_bar_is_not_lifted_by_an_earlier_removal_that_its_subject_brings_back`. Those of the command line's suite were seen to fail on the earlier program.

**Attack.** A second engineer had an admin who never heard of the removal demote its subject. A demotion holds a revocation, so it lifted the bar and left her a reader. Now a colleague's revocation stands in only while it keeps the person out: `disks::a_colleagues_demotion_does_not_stand_in_for_a_lost_removal`.
