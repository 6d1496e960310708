# A restored home took a wiped hub for heard

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** One visit to a hub that had lost its parcels ended a restored home's listening, and its new text was left there for the man whom it had removed.

**Cause.** Any mailbox that had been read to its end counted.

**Fix.** A hub that has lost its disk, or parcels that were never read, does not count. The colleagues who have posted there do, and each laptop now reports when it finds a hub wiped.

**Cost.** Such a home posts nothing until two colleagues have been there, or all of them. The mailbox's record has a longer tail. A hub that is set back to a time after the backup, or that the backup had never visited, cannot be told from a sound one.

**Test.** The story `access/restored_home_takes_a_wiped_hub_for_heard`, and `restored::at_a_wiped_hub_a_restored_copy_waits_for_its_colleagues_to_come_back`.
