# An edit beside long excluded work cannot be collected

**How it shows.** Ben adds a note to a report of 14 MB whose author Ann has just removed, corrects another document, and is told that his work is left. Ann can collect neither until he returns.

**Who found it.** An independent test of sync, removals and hubs.

**Cause.** His parcels leave out the removed poster's. [The search for those](parcel_builds_on_a_removed_posters.md) stops at 4 MiB, and later visits get no further.

**Open.** The story `wrong/edit_beside_long_excluded_work_cannot_be_collected` is expected to fail.
