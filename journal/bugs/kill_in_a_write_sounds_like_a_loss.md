# A kill in the middle of a write sounded like a loss

**How it showed.** In a fleet, two peers said that a log "ends before its last write", on machines that had lost no power.

**Cause.** A kill alone gives that. SQLite writes a transaction a page at a time, and the page with the log's new end comes before the one that commits. The next load finds that end in the write-ahead log, and cannot tell from the file whether the rest was never written or has rotted.
So it salvages. The mark of what was acknowledged then shows a [torn write](power_cut_reported_as_damage.md), which is kept whole or dropped whole. **Nothing acknowledged is lost,** and the dossier is not damaged. But the same words were used for a log that ends below its mark, which is a loss.

**Fix.** The two have different words: "a write that is not marked as acknowledged was cut short", and "the log ends before its last acknowledged write".

**Not done.** Leaving such a write to SQLite would spare the rewriting of the log. But with a mark that is one write old, it would drop a saved write that salvage recovers.

**Test.** `a_kill_between_any_two_parts_of_a_write_loses_nothing_even_over_stale_frames`. The fleet's homes were not kept, so that its two peers were killed in a write is inferred.
