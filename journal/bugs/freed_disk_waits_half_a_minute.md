# A freed disk waited half a minute

**How it showed.** `stops/freed_disk_waits_half_a_minute`: a connected peer stayed behind for up to 30 s after room was made.

**Cause.** The sender waits that long after a refusal for want of space, and the receiver never said that it had room.

**Fix.** The receiver looks at its disk each second, and begins a new epoch when more is free than when it declined. An open dossier whose write failed also tries the disk each second, so `status` stops calling it full, and a visit to a hub that failed for want of room is repeated within five seconds.

**Cost.** One look, and one small write, each second while a disk is full.

**Test.** `disks::work_that_was_declined_for_want_of_space_comes_as_soon_as_room_is_made`. The visit that fails on a write has no test. Only the story was seen to fail without the fix.

**Attack.** A second engineer tried the same by mail. A parcel that was declined for want of space was passed over until a colleague came back to post it again. The laptop now goes back for it once more is free, and visits every four seconds until then: `delivery::work_for_which_there_was_no_space_is_collected_as_soon_as_room_is_made`.
