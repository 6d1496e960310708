# 64 junk posters hid a new admin's removal

**How it showed.** A second engineer had 64 made-up keys post to Ben before a new admin's first parcels. She was told that everything was left, and Ben went on sealing for the person whom she had removed.

**Cause.** A page names only 64 of the posters whom it passes over. A laptop that might have missed one posted a Report and went on, so it needed a colleague to come back.

**Fix.** It keeps the place of the first parcel whose poster it cannot name, and goes back there whenever it comes to know anyone new, before it posts (`strangers.rs`). Its record also says whom the hub was really told to heed, where it used to say whom the laptop knew when it saved.

**Cost.** After such a crowd, each new member has a laptop read those labels again.

**Test.** `testing/mail-sim/tests/mailbox/strangers.rs`, and `no_alarm_is_trusted_until…` in `alarms.rs`.

**Attack.** The fix came of the attack on [an earlier one](newcomer_who_posts_first_hides_a_removal.md), and has not been attacked itself.
