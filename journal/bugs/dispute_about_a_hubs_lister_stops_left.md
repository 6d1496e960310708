# Members who used a hub were said not to have heard of it

Two storms broke *mailbox*: work was at the hub, everyone collected it, and its author was never told that it was left. In both, an attacker's backdated removal of the founder had fallen.
She had listed the hub, so each member had to be seen to hold the end of that dispute.

## Seed 73108: a fork

**The wrong guess.** The founder had lost her disk, so her first visit was thought to have doubted the hub, and any connected colleague was let speak for it. One rerun passed. But the record shows her told "left" for
17 s after that visit, and no longer once she restarted alone. A doubt is saved, and does not depend on who is connected. What a connected colleague holds is the only evidence that a restart forgets.

**Cause.** One member's log had forked when its end was cut off. `is_shown_by_history` searched only the branch that had arrived last. On his laptop that was the live one, which followed the last vote, so he saw no need to report.
On her new copy it was the stale one (operation 5,169 of 5,365 in her log). It needs no dispute: any fork from before a listing did the same.

**Fix.** All branches are searched, or none if there are over eight, so every copy judges alike. Reading for the same fault found four more:

- The dispute was stood for by its last operation in the local order, which also differs between copies. It is now the set of the latest that stand. Those that fell decide nothing.
- The search has a limit, which falls elsewhere in each copy. In a dispute everyone now reports.
- A report was made due before the page was taken, so the receipt of an earlier one could cancel it. It is now decided at the end of a visit. No test hits that race.
- A newcomer cannot read a report from before her time, and was warned for up to a week. Whoever owes a report now repeats it when the members change, which costs one small parcel each.

The audit now records the reason that `status` gives.

## Seed 73101: someone who never comes

**Cause.** Someone who never comes can never be seen to hold the dispute, so nothing was left while she stayed away. That is so at 0035fbc6 too.

**Fix.** Presuming that she goes by her ticket would be false if her first copy came from the middle of the dispute. So it is made true: such a copy starts from the hubs that were listed at her grant, as former hubs, and she
reports there. The presumption ends when she is heard from. It is not made if she was invited while the hub was off the list, or if anyone has dropped it, since she might rightly have left.
Starting from every hub in the past of her grant was rejected: newcomers would visit those of admins who were removed long ago.

The first fix covered only those who had signed nothing, as in the story. Seed 84201 then failed the same way, and the recorded reason named the audit's clerk, who works by bundle. It now covers anyone who has never
been heard from at a hub, and everyone reports at a former hub.

**Tests.** `a_members_old_fork_does_not_hide_that_he_has_heard_of_the_hub`, and `disputed_hubs.rs`.
