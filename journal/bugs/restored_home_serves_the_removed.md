# A restored home served the removed

**How it showed.** The threat model admitted it: a peer from a backup, or with both its log and its inventory damaged, answered a removed person at once, even with a colleague connected who knew better.

**Cause.** A backup restores the inventory too, so nothing seemed to be missing.

**Fix.** Each dossier's records hold the change time of a witness file, which no copy shares. The witness is replaced after each change of permissions, so a tool that restores only what differs is noticed too. Such a copy, and one that has lost blocks which no inventory covers, sends nothing until one member has sent all that they have or one hub has been read. One that has lost its inventory too [waits longer](lost_inventories_let_the_removed_read.md).

**Cost.** One more round trip at the first sync, and five syncs of the disk when the user changes permissions. A home that is moved to another disk, or whose files' owner or mode is changed, is taken for restored. A rollback of a whole disk, a backup from before format 4, and hearing the removed person out first are not caught.

**Test.** `disks::a_restored_copy_sends_nothing_until_it_has_heard_a_member_out`, `two_restored_copies_do_not_wait_for_each_other`, and `restored::a_restoration_of_only_the_files_that_differ_is_noticed`. The first also shows the leak from a copy that does not know.

**Attack.** A second engineer killed a peer just after it had heard of a removal, and restored only the files that differed. That went unnoticed, since the witness was replaced only at the next edit or a clean stop. It is now replaced as soon as a removal is heard of, at five more syncs of the disk, after the word has been passed on: `restored::a_restoration_is_noticed_though_the_peer_was_killed…`, seen to fail first.

No trap was found in a home that is wrongly taken for a copy: after a `chmod` with no colleague but a newcomer, with an empty hub, or facing another restored copy. A folder that is only moved is not taken for one. Each is now a test, and the simulator has days on which every restored home listens first.

A third engineer harmed the anchor, the witnesses and `.anchored` in eight ways, singly and with a second fault. No such harm to one file had a removed person served. But [a young copy had no anchor](young_copy_has_no_inventory_or_anchor.md).
