# Junk that is pushed out of a mailbox pauses its members (open)

**How it showed.** A second engineer had made-up keys post to a dossier's own mailbox at a full hub, round after round. From the eighth, Ann's backlog waited for a pause. She is told so, and removals and small edits still go.

**Cause.** A hub says only through which serial a mailbox may have lost parcels, and not whose they were. So the loss of junk looks like the loss of her own.

**Fix.** None was written. A mark for each poster is a row for each made-up key that outlives its parcels, and folding the oldest into one mark brings the bug back. A mark for each visitor must outlive the parcel key that pays for that visitor's row.

**Cost.** None yet.

**Test.** `junk_that_is_pushed_out_of_a_mailbox_does_not_pause_its_members`, which is expected to fail.
