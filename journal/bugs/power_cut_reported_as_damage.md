# A power cut in the middle of a save was called damage

**How it showed.** `wrong/power_cut_reported_as_damage`: a torn write that nobody had been told was saved left the dossier damaged
until the user accepted a loss.

**Cause.** Nothing told a torn last commit from one that had rotted.

**Fix.** The mark of [the last frame's bug](last_wal_frame_drops_saved_edit.md) does. The last write, if it is above the mark, is
kept if it is whole and otherwise dropped whole, with no report (`Salvage::search`). The mark may be old, so a
write that another followed, or that reached the main file, counts as acknowledged whatever the mark says.

**Cost.** With no readable mark, as at the first opening of a home of format 3, a torn write is still called damage, as `27b17ac`
called it. No fix exists: zeroing one sector of the last *saved* edit in such a home leaves just the bytes of a power cut during that save, and silence would hide that loss. A mark that is
set back by exactly one write, together with a ruin of that write, leaves the same bytes as a power cut. No program can tell the two apart, so that
loss is told only if the inventory lists it.

**Test.** `acknowledged::a_torn_write_that_was_never_acknowledged_is_whole_or_gone_and_is_no_loss` and
`an_old_mark_does_not_make_a_loss_pass_for_a_torn_write_if_another_write_followed`. Only the story was seen to fail without the
fix.

**Attack.** A second engineer found three faults, each with a test in `acknowledged::` that was seen to fail.

- A mark that was several writes old still excused a ruined last write, whose intact blocks went too. Such a mark now excuses nothing:
  `a_mark_that_an_earlier_write_shows_to_be_old_excuses_no_loss_in_the_last_write`.
- A new log had no mark until its first write was over, so a power cut in that write was damage. It has one from the start:
  `a_power_cut_in_the_first_write_of_a_new_log_is_no_loss`.
- The intact blocks of a torn write were deleted. They are still not applied, since half an import would then appear after a power cut, but their file
  is kept for good: `the_intact_blocks_of_a_torn_write_are_never_deleted`.
