# A newcomer who posted first hid a removal

**How it showed.** The story of this name, and the simulator's `a_newcomer_who_posts_before_the_admin…`: Ben never heard of the removal, and wrote on for Mal.

**Cause.** The admin credited the newcomer's labels to Ben, who could not know her and so never asked for her parcels.

**Fix.** A label says which recipients are sure to know its poster (`reach.rs`), and covers only those. Someone whom they do know posts the rest. An admin posts her own removals whoever claims to have.

**Cost.** After a hub is listed or wiped, a few members may each leave a copy, where one did. Labels and pages have new fields, so after an upgrade each mailbox is read afresh and one copy is posted again.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before, and in `left.rs` `a_newcomer_is_told…` and `an_admin_posts_her_own_removal…`, which were written after the fix.

**Attack.** A second engineer found that [a crowd of strangers](crowd_hides_a_new_admins_removal.md) did the same. An office was also upgraded from the earlier build with work and a removal waiting, and nothing was lost or wrongly said to be left. `upgrade.rs` keeps such a hub's disk.
