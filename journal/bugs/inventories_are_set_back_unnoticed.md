# Both inventories could be lost, or replaced by older ones, unnoticed

**How it showed.** Bob knew of Eve's removal as a notice. Both records of notices and both inventories were deleted, or replaced by older ones. He said nothing, and sent to everyone at once,
though a home that had lost *all* its records would have listened first. Older inventories also ended a bar that had outlasted an accepted loss.

**Cause.** The anchor showed only that the folder was not a copy, and `ID.bars` was heeded only if no inventory was found at all.

**Fix.** The anchor, which is renewed with each removal, keeps the inventory's serial number. A copy that finds no inventory as new as that is a restored one: it says so, and listens before it sends.
If `ID.bars` is there, it has lost word of a removal, and sends nothing new until that is accepted.

**Cost.** A sound copy that loses both inventories must hear a colleague or a hub, and its votes wait for the other trustees. A home of an earlier version is anchored once more.
Like any restored copy, it cannot tell that the first whom it hears was removed, and a removal that was on no other disk is gone with the last record of it.

**Test.** `kept_notices::a_copy_whose_records_of_a_notice_are_all_lost_or_old_listens_before_it_sends`, whose first case was seen to fail, and `lost_files::such_a_bar_is_missed_if_older_inventories_are_put_back`.
The older records were first tried by hand, and Eve read on.

**Attack.** A second engineer put the older records back in eight ways: after a power cut, under a running peer, with the anchor, with the log after a removal by bundle, a second time, half of them deleted, before a first load on a full disk,
and after the notice had come to a full disk. Only [the last](full_disk_leaves_the_anchor_behind.md) went unnoticed, and is fixed. An inventory from the middle of a first copy was not tried.
