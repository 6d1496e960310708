# A full disk now and then missed a removal

**Found by** a developer who looped the stories of restored homes on a busy machine.

**How it showed.** `access/home_restored_in_place_after_a_full_disk_serves_the_removed` broke down in one run of 40. Ann's `sync` ended on Ben's full disk, and he never heard of her removal of Mal.

**Cause.** A short pack has no preface for the removals that it brings. Ben could not store it, and so dropped it. The lane tells them too, but Ann's command ends at his refusal, whether or not that has arrived.

**Fix.** The removals in a member's short pack that is refused for want of room are taken as notices, with their past, at the usual pace (sync `enforcement.rs`).

**Cost.** Such a pack is staged twice.

**Test.** `disks::a_removal_in_a_pack_for_which_there_is_no_room_cuts_its_subject_off`, which hands over the pack alone.
