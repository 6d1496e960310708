# Made-up keys crowded out a bare removal

**How it showed.** In attacking [the fix that keeps a former admin's bare pack](removal_by_someone_who_is_out_is_stranded.md). The person removed signed the pack of her own removal again under 200 made-up keys. A colleague kept those, and had no room for the true one,
so the removal was stranded when its author's disk was lost.

**Cause.** That fix asked only that the pack bring a notice which stands, and not whose notice it was. Each key has its own share of the room.

**Fix.** The notice must be by whoever signed the bare pack (`bare/waiting.rs`).

**Cost.** None.

**Test.** `sync lost_disk::nor_can_the_person_removed_crowd_it_out_with_made_up_keys`, which was seen to fail.

**Attack.** Another engineer had the person removed use keys that she had let in. Readers have no share of the room, but [sixteen admins of her making filled it](appointed_keys_crowd_out_a_bare_removal.md). That is fixed.
