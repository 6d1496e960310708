# 270 colleagues jam their hub's line

**How it showed.** `stops/crowd_jams_its_hubs_line`.

**Cause.** Every member is sent every parcel's label, and each visit began at a window of 1 MiB.

**Fix.** **Still open, and eased.** While 512 KiB of the mailboxes' replies are unconfirmed, a new caller begins at 16 KiB (`mailbox/line.rs`). On 32 cores the story took 3.6 s without that and failed, and 1.4 s with it and held. The first of those was short of processor time. Six more runs with it, on 24 cores of an otherwise
idle machine, all held, at 1.7 to 2.9 s. Those gave the hub priority over the 270, and them a minute to settle, as the lab always did when the story was first written.
That now takes `--favour-hubs`. On twelve cores with the homes in memory, one more run with it took 1.2 s, and **one without it took 5.8 s**, with the cores 0 to 7% idle for over a minute of the run.
The story is now played without it. Every label still goes to every member, so the line can still be full. Members now [share out their posts](../crowds-at-hubs.md) and visit seldom, but the story has not been played since.
With 120 online and a quarter of the history, on six busy cores, [a laptop took 2.1 to 6.4 s](../late-hubs.md#the-hubs).

**Cost.** A caller who comes while the hub is sending much takes several more round trips. Someone who leaves a reply unread can bring that about.

**Test.** The story, which is played only by name, and `the_first_window_is_narrow_for_as_long_as_much_is_unconfirmed`.

**Attack.** Nobody but its author has tried it.
