# A loss just after a crash is reported until it is accepted (open)

**How it showed.** In [the checks of the promises](../promise-checks.md), a peer that had just taken edits was killed, and lost its log. It fetched everything
again and agreed with everyone, but went on saying "Not all that it lost is known". Until `accept-loss`, `sync` and `verify` fail and it casts no vote.

**Cause.** The log's mark is written at every save, but says only how many blocks there were. The inventory, which says what they held, follows within ten
seconds. So the peer knows that it lost some blocks, and has nothing to compare with what comes back.

**Fix.** None was written. Ending the report once colleagues agree would be wrong: those blocks may have held the user's own last edits, which nobody else
has, and that loss would then be silent. A real fix writes the graph's new tips with the mark, at every save. That changes the path that every
acknowledged edit depends on, and there was no time left to test it under power cuts.

**Cost.** None yet. [The guide](../../docs/OPERATING.md#a-damaged-disk) says to sync first, and then accept the loss.

**Test.** `lost_files::a_log_that_is_lost_just_after_a_crash_is_called_sound_once_all_of_it_is_back`, which is expected to fail.
