# A full disk gave up notices for the packs that came with them

**How it showed.** The tester of the core met it in random errands (seed 16457). Six removals, each after a note of a few kilobytes, came to a full disk. The copy then called itself damaged, listed the removed as editors, and sent nothing until it had room and visited again.

**Cause.** Waiting bare packs are kept in the record of notices, and overflowed [the room that is reserved for it](full_disk_forgets_notice.md). A mark was then left in place of notices that would have fitted.

**Fix.** If the record cannot be written, it is written without the packs, before any mark is left (`notices.rs`).

**Cost.** A laptop that restarts in that state has only word of those removals, until a colleague or a hub brings the rest again.

**Test.** `hostile::kept_notices::notices_are_kept_on_a_full_disk_though_what_came_with_them_does_not_fit`, which was seen to fail.

**A tester's attack.** It held in the original script and in 24 of 24 runs. Six removals came to a disk with 0 to 200 kB of room, the peer was killed, and one record of notices or neither was spoilt. All six were remembered, no damage was reported, the removed person got nothing, and all agreed once there was room.
