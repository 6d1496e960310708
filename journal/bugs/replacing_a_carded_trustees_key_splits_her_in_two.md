# Replacing a key that is on a card splits its owner in two

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ann ran `replace-key` by the name of Dee, a trustee with a card. Its preview said that Dee kept a place by devices 2 and 3. `members` then listed two people called Dee, each with a warning. Ben's same command, which should have been his vote, was refused because "Dee" could be more than one person, and so was `revoke` by that name.

**Cause.** `tideline/src/permissions/replacement.rs` knows nothing of cards. It removes and renames only the chief key, and gives the name to a new key that is on no card.

**Fix.** A new key that is not on the card replaces the whole card: all its keys are removed and renamed. Naming just one of them by its key is refused while others are members, unless the new key is one of those. The editor names the card.

**Cost.** None seen.

**Test.** The story `wrong/replacing_a_carded_trustees_key_splits_her_in_two`. It failed before. Also `a_new_key_takes_the_place_of_a_whole_card_or_is_on_it`.
