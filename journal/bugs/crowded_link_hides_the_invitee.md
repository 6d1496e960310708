# A thief's sixteen keys hid the real request, and the admin was not told so

**How it showed.** It was admitted in the threat model. `requests` said that the link was stolen, and listed sixteen keys as if those were all.

**Cause.** An invitation hears sixteen requests, and a hub lists as many.

**Fix.** A full list says that the right key may be left out, and to make a new link. No list can do better: the link is all that tells an invitee from anyone else, and keys are free, so a thief can fill a list of any length. He gains no access by that.

**Cost.** None.

**Test.** `invitations::an_admin_is_told_when_a_thiefs_keys_have_crowded_a_link_and_a_new_one_works`.

**Attack.** On real programs, another engineer found that [notes which are no requests raised no warning, and that a crowd hid the admin's answer](junk_hides_the_notes_of_a_link.md). Both are fixed.

**A tester's attack.** It held, in one run. With 18 thieves the admin was warned, the invitee joined, and the two thieves who tried again got nothing.
