# A bundle brought text ahead of the removal that it was written on

**How it showed.** The story `access/bundle_brings_text_ahead_of_removal`. Cat read a bundle, and passed its first packs on to Dee before the pack
with Dee's removal had been read.

**Cause.** Only revocations that were still notices at the writer went ahead of the packs.

**Fix.** Bundles use the same list as streams and mailboxes, `Permissions::urgent`: every removal and vote, applied or not. A bundle of an
earlier version lists only those in that version.

**Cost.** A bundle holds those permission operations twice. One of an earlier format is [read twice](old_bundle_brings_text_ahead_of_removal.md).

**Test.** `a_bundle_whose_last_pack_is_lost_still_brings_word_of_the_removal_in_it`. Only the story was seen to fail before the fix.

**Attack.** A second engineer read the fix, and ran [a wider random test](longer_fork.md), which found no leak.
