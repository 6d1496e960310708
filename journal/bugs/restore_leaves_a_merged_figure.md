# Restoring excluded work left a merged figure unmarked

**How it showed.** `wrong/restore_leaves_a_merged_figure`: restoring Dee gave "500900", which had been marked on her own screen.

**Cause.** The result counted as written if the restored author had seen it. Her own mark was excluded with her work.

**Fix.** A restoration signs a mark if any change of the restored author crossed with a counted one that she saw later, and offers her
wording from before that.

**Cost.** A choice that she had made there is asked again.

**Test.** `a_restored_author_had_seen_a_merge_but_had_not_written_it` in the core's `exclusions.rs`. Only the story was seen to fail without
the fix.

**Attack.** A second engineer read the fix, and ran more of the random sessions in `marks.rs`, which remove, restore and choose. Nothing was tried by hand.
