# Keys that an admin had appointed crowded out the bare pack of her removal

**How it showed.** In an attack on [made_up_keys_crowd_out_a_bare_removal](made_up_keys_crowd_out_a_bare_removal.md). Dee made admins of two dozen keys of her own, and filled a colleague's room for bare packs in their names.
Her removal was then stranded when its author's disk was lost.

**Cause.** Each live key has a share, sixteen shares fill the room, and it went to whoever came first.

**Fix.** When the room is full, the packs of the most junior authors make way for a senior's (`bare/waiting.rs`). Nobody can appoint a key that is senior to themselves.

**Cost.** None. Sixteen keys that are all senior to the remover can still fill it.

**Test.** `sync lost_disk::nor_with_keys_that_she_has_appointed`, which was seen to fail.
