# Replacing a key that is on a card splits its owner in two (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ann ran `replace-key` by the name of Dee, a trustee with a card. Its preview said that Dee kept a place by devices 2 and 3. `members` then listed two people called Dee, each with a warning. Ben's same command, which should have been his vote, was refused because "Dee" could be more than one person, and so was `revoke` by that name.

**Cause.** `tideline/src/permissions/replacement.rs` knows nothing of cards. It removes and renames only the chief key, and gives the name to a new key that is on no card.

**Open.** It is not fixed.

**Test.** The story `wrong/replacing_a_carded_trustees_key_splits_her_in_two` is expected to fail.
