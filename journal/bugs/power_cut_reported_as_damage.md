# A power cut in the middle of a save was called damage

**How it showed.** `wrong/power_cut_reported_as_damage`: a torn write that nobody had been told was saved left the dossier damaged
until the user accepted a loss.

**Cause.** Nothing told a torn last commit from one that had rotted.

**Fix.** The mark of [the last frame's bug](last_wal_frame_drops_saved_edit.md) does. The last write, if it is above the mark, is
kept if it is whole and otherwise dropped whole, with no report (`drop_torn_write` in `log/salvage.rs`). The mark may be old, so a
write that another followed, or that reached the main file, counts as acknowledged whatever the mark says.

**Cost.** With no readable mark, as at the first opening of a home of format 3, a torn write is still called damage. With an old
mark and a ruined last write together, that write is lost in silence unless the inventory lists it.

**Test.** `acknowledged::a_torn_write_that_was_never_acknowledged_is_whole_or_gone_and_is_no_loss` and
`an_old_mark_does_not_make_a_loss_pass_for_a_torn_write_if_another_write_followed`. Only the story was seen to fail without the
fix.
