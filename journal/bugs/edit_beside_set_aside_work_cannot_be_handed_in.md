# An edit beside set-aside work cannot be handed in

**How it shows.** Fay adds a word to a sentence of Eve's, and both are removed. Ann has set aside Eve's 4 MB and restarted. No sync brings Fay's word, and she is told that she has more than colleagues keep.

**Who found it.** An independent test of sync, removals and hubs.

**Cause.** Work that is set aside and not loaded leaves its sponsor no room, so the past of Fay's word is declined. `expect_more_of_set_aside` in `tideline-sync/src/set_aside/sharing.rs` loads it only for its own author.

**Open.** The story `stops/edit_beside_set_aside_work_cannot_be_handed_in` is expected to fail.
