# Replacing a barred key again ends its bar in silence

**How it showed.** Ann's final removal of Mal crosses Ben's replacement of his key, so the new key is barred. Mal asks Ben for another replacement. Its preview calls him
a member and mentions no bar or removal. The alert then goes, and Ann's laptop serves him.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/replaced_keys.rs, `crossed_replacements` drops an inherited removal that is in the second grant's past, and no caution says so.

**Fix.** A new key inherits every bar of the old one that nobody has ended, whatever the replacer had seen. Its preview says so.

**The same mistake elsewhere.** To replace the key of a barred admin's guest vouched for the guest. A replacement now says no more for someone than was said before (`dossier/vouching.rs`).
Where a replacement does end a bar, because it repeats a removal that was lost or missed a move, its preview now says that.

**Cost.** To keep the new key takes a grant.

**Test.** `replaced_keys::replacing_a_barred_key_or_its_guests_passes_the_bar_on_and_says_so`, and the story `access/replacing_a_barred_key_again_ends_its_bar`, which failed before.

**A tester** found that vouching then went by the order of arrival, in `wrong/bar_on_a_guests_new_key_depends_on_the_order_of_arrival`. A grant to an old key now reaches its new ones whenever it comes.
