# 270 colleagues jam their hub's line

**How it showed.** `stops/crowd_jams_its_hubs_line`.

**Cause.** Every member is sent every parcel's label, and each visit began at a window of 1 MiB.

**Fix.** **Still open, and eased.** While 512 KiB of the mailboxes' replies are unconfirmed, a new caller begins at 16 KiB (`mailbox/line.rs`). On 32 cores the story took 3.6 s without that and failed, and 1.4 s with it and held. The first of those was short of processor time. Six more runs with it, on 24 cores of an otherwise
idle machine, all held, at 1.7 to 2.9 s. But the story gives the hub priority over the 270, and has not been played without that. Every label still goes to every member, so the line can still be full,
and an earlier trial of 16 KiB for all once took 5.5 s.

**Cost.** A caller who comes while the hub is sending much takes several more round trips. Someone who leaves a reply unread can bring that about.

**Test.** The story, which is played only by name, and `the_first_window_is_narrow_for_as_long_as_much_is_unconfirmed`.

**Attack.** Nobody but its author has tried it.
