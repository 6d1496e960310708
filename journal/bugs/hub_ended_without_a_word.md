# A hub ended without a word (open, and not reproduced)

**How it showed.** Once, in the audit's storm of seed 5 with two hubs, on an overloaded machine. The hub had started after a power cut, served for over two seconds, and was frozen. Its peers lost it two seconds later, at about the time
when it was woken and at once frozen again for a backup. Its log has nothing from that life, and the record had no exit status yet.

**What reading rules out.**

| Suspect | Why not |
|---|---|
| An interrupted call, an error of `accept`, or a panic | Those happen in tasks of their own. `tideline hub` waits only for SIGTERM and SIGINT, so the process would go on, and a panic is logged. |
| The disk's shim | It says why before it aborts |
| The power cut | The hub had opened its mailboxes and served since |
| A closed pipe | Nothing is printed after the first line |

That leaves a signal: SIGTERM or SIGINT, on which a hub stops quietly, SIGKILL from outside, or a crash in native code.

**What was tried.** A hub under the shim, with two peers and 250 edits, was frozen, woken and at once frozen again for a copy, 551 times. It lived.

**Test.** None fails. The audit's *survives* now records the exit status, which will tell those signals apart.
