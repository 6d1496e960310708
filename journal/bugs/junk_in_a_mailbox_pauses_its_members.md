# Junk that was pushed out of a mailbox paused its members

**How it showed.** A second engineer had made-up keys post to a dossier's own mailbox at a full hub, round after round. From the eighth, Ann's backlog waited for a pause.

**Cause.** A hub said only through which serial a mailbox may have lost parcels, and not whose they were. So the loss of junk looked like the loss of her own.

**Fix.** Each parcel key that remains has a mark of how far parcels have been lost whose posters are in its audience (`losses.rs`). A visitor is told the mark of the members whom she knows, and of whatever those may have built on. The marks go when their keys do, so junk leaves no row behind.

**Cost.** Two more queries for each page, and a pass over a mailbox's keys for each eviction. An audience that has no key yet starts from the whole mailbox's mark, so junk can still cause one repost for each change of members. Its loss still prompts reports.

**Test.** `junk_that_is_pushed_out_of_a_mailbox_does_not_pause_its_members`, which failed before, and the two that follow it.

**Attack.** A second engineer read the marks for a loss that goes untold: of a former member's parcels, of those that a colleague built on, and of the key that holds the mark. Each is covered. No new case was run.
