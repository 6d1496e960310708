# After a power cut and an emptied hub, work was not called left

**How it showed.** Storms of the audit with a hub broke *mailbox* now and then: work was at the hub and everyone collected it, but its author was told that she might have missed a change of hubs.
`stops/power_cut_and_a_wiped_hub_withhold_left` shows it every time.

**Cause.** Only the record of the mailbox said that a laptop had been there, and that record never waits for the disk. Without it the next visit passed for a first one, and a first visit doubts an empty hub.
The doubt also spread, since a first visit that finds a colleague's open question doubts too. Once everyone who came was in doubt, it lasted until every member had answered, and so for ever if one never came.

**Fix.** The hub's own time at a visit that left no doubt is kept in a record of its own, which does wait for the disk. Within 30 days of that time, a lost record raises no more doubt than a kept one would have.

**Cost.** One synced write of four bytes for each dossier and hub, at the first visit and then at most once a day. Older programs ignore the record.

**Test.** That story, and `a_lost_record_raises_no_doubt_of_a_wiped_hub_that_was_in_use_within_a_month`, which also shows that the doubt is back after 31 days.
