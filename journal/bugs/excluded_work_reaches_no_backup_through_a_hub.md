# Excluded work reaches no colleague or backup through a hub

**Found by** an independent test of sync, hubs and disk damage.

**How it showed.** Dee is removed, and hands Ann a report of 600 kB, which is far within her allowance. Ann meets the archive only at a hub, and never leaves the report there.
The archive's bundle says that it holds the whole history with the excluded text, and passes `verify`. Once Ann's disk dies, only Dee has the report.
It holds if the report has 300 kB.

**Cause.** In `tideline-mailbox/src/posting.rs`, `add_packs_beyond` left out another's excluded work beyond `OPTIONAL_SIZE`, and nothing counted that as lacking.

**Fix.** When there is nothing else to post, a laptop leaves each author's excluded work up to the size that stays loaded, which is about 2.5 MB of text.
It does so only as a volunteer, and within a quarter of its quota, so a removed person's flood cannot use up the room for work that counts.

**Cost.** Up to that much more is uploaded once for each author, and an edit can wait behind one such post of a megabyte.

**Still open, and not attempted.** Longer work is set aside, and then neither coverage nor a report can name it. Posting it would need both to do so, or it would be
posted again after every report. The story is `lost/set_aside_work_reaches_no_backup_through_a_hub`, which is expected to fail.

**Test.** The story `lost/excluded_work_reaches_no_backup_through_a_hub`, and `long_excluded_work_is_passed_on_once`.
