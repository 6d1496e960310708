# A removed admin had a new member turned away

**How it showed.** `sync newcomers::a_removed_admin_cannot_have_a_new_member_turned_away_as_a_stranger`.

**Cause.** His void grant put her on his account, where his eight puppets took every guest's place. Being named, she was no newcomer either.

**Fix.** Whoever has no grant that passed, and shows one by a sitting admin, is that admin's guest and a newcomer, whatever else names them.

**Cost.** None.

**Test.** The one that showed it.

**Attack.** A second engineer used an admin whose removal is contestable, so that his grants pass and their holders look removed. He named the newcomer, her new inviter, and both. She was heard at the first try each time
(`nor_can_one_whose_removal_is_contestable_by_naming_her_or_her_inviter`). A neighbouring attack [did work](oversized_chain_cuts_a_colleague_off.md).
