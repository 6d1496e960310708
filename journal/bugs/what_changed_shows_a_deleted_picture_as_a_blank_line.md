# What changed shows a deleted picture as a blank line

**Found by** an independent test of the clients.

**How it showed.** Ben deletes a photograph that has no caption. What changed shows only a deleted line ending, just as for a blank line. Compare is built alike.

**Cause.** tideline editor/comparison.rs gives a deleted run its striking, but not its paragraph's style.

**Fix.** A comparison counts each version's pictures, and names those that have gone.

**Test.** The story `wrong/what_changed_shows_a_deleted_picture_as_a_blank_line`, which failed before.
