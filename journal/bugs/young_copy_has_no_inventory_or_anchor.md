# A young copy had no inventory and no anchor

**How it showed.** In two ways. A peer was killed in the first ten seconds of a first copy, and lost `incomplete.record`: half a copy then passed `verify`. And a backup of
a running peer that had joined a dossier, and had taken nothing since, was not known for one when it was restored, so it did not listen before it sent.

**Cause.** The first inventory waited ten seconds like any other. The first anchor waited for the inventory after that, or for the dossier to close.

**Fix.** Both are written as soon as the log has its first block, and a lost `.anchored` file is made again at the next load. `accept-loss --half-copy` also removed the record
before it had saved that the copy must listen first, and now saves that first.

**Cost.** About ten syncs, once for each dossier. [Half a copy that lost every record](half_a_copy_without_its_records_passes_for_whole.md) needed a further fix.

**Test.** `soundness::half_a_copy_whose_peer_is_killed_at_once_stays_a_part_though_its_record_is_lost` and `restored::a_backup_that_was_taken_just_after_the_first_copy_is_known_for_one`.

**Attack.** A second engineer made first copies on disks with a few pages free, and failed the writes of the anchor alone. [The inventory could be saved before there was a log](failed_first_copy_leaves_damage.md), and [a failed anchor was not tried again](failed_anchor_is_not_tried_again.md).
