# A removed admin's made-up guest was shown other people's removals

**How it showed.** In an attack on [away_colleague_finds_nobody_new](away_colleague_finds_nobody_new.md), which brought it. Cat's removal could still be contested, so she was not sent the notices that clear a member. She granted a key of her own and introduced it, and that key was sent them.
They tell of every admin who has been revoked, and of the permissions before that.

**Cause.** Whoever was believed on an introduction was treated as a member, and a chain through a contestable seat is believed.

**Fix.** Such a guest is shown only the chain of grants, as Cat is. Nobody needs more: he introduces himself only to those whom he would dial anyway.

**Cost.** None.

**Test.** `a_removed_admins_made_up_guest_is_not_shown_who_has_lost_a_seat`, which failed before.

**Attack.** Another engineer made the guest an admin, had him appoint a second and appoint Cat afresh, and had all those grants arrive both in introductions and as notices. Only the member was shown the removals. Nothing was found.
