# A mailbox never brought back excluded work that a disk had lost

**How it showed.** A laptop lost megabytes that it had set aside, and met its colleagues only through a hub. It was called damaged for good, though they had all of it.

**Cause.** Nobody posts more than 1 MiB of another's excluded work unasked, or loads what is set aside, and a report had no way to ask.

**Fix.** A report names up to 64 tips that its poster's disk has lost. A colleague who volunteers loads what it has set aside of those logs, and leaves it for that
member alone, in posts of their own after all other work (`lost_work.rs`). Other colleagues see those labels and do nothing. The damaged laptop takes that work as needed.
A running peer that finds damage now reports it without waiting to be restarted.

**Cost.** One more list in a report and in the mailbox's record. A member can have a colleague load a flood, rewrite its log and post the flood. So that this crowds out neither
work nor repairs, it stops once the poster has used a quarter of their quota at the hub, which is 64 MiB, and a request is dropped if the hub refuses it. A flood that packs to
more than that needs a session or a bundle.

**Test.** `set_aside::what_is_set_aside_and_lost_comes_back_through_a_mailbox_while_it_is_excluded`, which was expected to fail.

**Attack.** A second engineer altered a member's program to report, at every visit, a lost tip in everybody's log. A colleague left 7 MB of excluded work again each time, in under a second, and stopped
after nine reports, with 66 MiB at the hub. Her own work was still left, and a third member took none of the flood. Once removed, the liar went on reporting, and was left no flood and no new text.
