# Set-aside work that a disk had lost never came back

**How it showed.** `stops/lost_set_aside_work_never_comes_back`: a colleague had all of it, and every `sync` failed with "you have
all that they could send".

**Cause.** A peer does not load what it has set aside, so it could not offer it, and each side told the other that it had no room
for that author.

**Fix.** A damaged peer's tips name some of the tips that it has lost, and its hello has no digest, so that a closed dossier
opens. A member who has set aside work in one of those logs loads it and begins the sync afresh. The damaged peer takes that
author's excluded work as needed, and both set it aside again.

**Cost.** One more list in each message of tips, under `tideline/5`. A member can make a colleague load that work and rewrite its
log, once each time the dossier opens.

**Test.** `set_aside::what_is_set_aside_and_lost_comes_back_from_a_colleague_who_has_set_it_aside_too`. Only the story was seen to
fail without the fix.

**Attack.** A second engineer tried it with only a hub between the two. Work that counts again did come back that way
(`what_is_set_aside_and_lost_comes_back_through_a_mailbox_once_it_counts_again`). Work that was still excluded [did not](mailbox_never_brings_lost_excluded_work.md).
