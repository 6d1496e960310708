# A removed editor's long work was cut short, and nobody was told

**How it showed.** The story `lost/removed_editors_work_cut_short_in_silence`. Her colleagues kept the first 16 MiB of a transcript, offered that for
restoring as if it were whole, and neither side was told that the rest was on her laptop alone.

**Cause.** Work beyond the allowance is declined, and only a `sync` that was run by hand said so.

**Fix.** Each side notes it in a record, and shows an alert with the step that hands the rest over, until that is dismissed. `excluded` and `restore` say
that the work may be only a part. They also say so on a third peer, if the excluded edits stop in the middle of a large change.

**Cost.** One more small record. The alert does not end by itself when a bundle brings the rest, since no peer can know that there is no more. The
editor shows the alert, but not yet the warning beside *Restore*. A third peer cannot tell when the cut fell between two saves.

**Test.** `excluded_work_that_is_cut_short_is_reported_on_both_sides_and_not_restored_as_whole`. Only the story was seen to fail before the fix.

**Attack.** A second engineer found that work which came by a mailbox was still cut short in silence. It is now noted wherever a pack is declined: `a_removed_editors_work_that_is_cut_short_in_a_mailbox_is_reported_too`, which was not run without the fix. That tells the receiver, and not the author.

**By a hub, and at a third peer.** The author is now told whenever her excluded work exceeds the allowance. Anyone who holds it to within one pack of the allowance is warned that it may be a part, needlessly if it happens to end there.
The stories `wrong/removed_author_is_not_told_that_the_mailbox_cut_her_work_short` and `wrong/work_cut_between_two_saves_is_offered_as_whole` failed before.

A tester found the opposite, in `wrong/whole_excluded_work_is_called_a_part_after_a_visit`. A declined pack that goes no further than what is set aside now raises no alert.
