# Junk at a hub hid a request with no warning, or an approval from the invitee

**How it showed.** In an attack on [crowded_link_hides_the_invitee](crowded_link_hides_the_invitee.md). Two keys asked with a link, and fifteen notes that were no requests followed. The admin was shown one key, with no caution.
And if sixteen keys asked after an approval, the invitee never saw the answer, and waited until her link expired.

**Cause.** A hub lists the sixteen newest notes. Both sides counted only the genuine ones, and took the list for complete.

**Fix.** A full list proves nothing. The admin is told to make a new link whenever a hub has listed sixteen notes of any kind. An invitee who finds a full list with no answer tries to fetch her copy, since the grant is what admits her.

**Cost.** One byte for each invitation. A hostile hub can make a link look stolen.

**Test.** `invitations::junk_at_a_hub_hides_neither_a_theft_from_the_admin_nor_an_approval_from_the_invitee`. Both stories failed on the programs from before the fix.

**A tester's attack.** It held, in one run. With 18 thieves the admin was warned, the invitee joined, and the two thieves who tried again got nothing.
