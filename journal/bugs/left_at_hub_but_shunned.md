# A former member's import was said to be left, and then shunned

**How it showed.** The story of this name, and the simulator's `a_former_members_large_import…`.

**Cause.** All of a removed poster's bytes were charged as a flood, and the admin still relied on that poster's labels.

**Fix.** Only bytes that were of no use are charged. When a poster is removed, coverage that rests on them goes back to the recipients' own word, and a visit goes back to a pack whose ancestors came after it.

**Cost.** Removing someone who has posted has the remover post again all that members have not reported holding.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before, and `what_a_member_claimed_to_have_left…` in `left.rs`.

**Attack.** A second engineer read the fix and ran the random stories of `departure.rs` again, which have removals, wipes and restores, and tried nothing new.
