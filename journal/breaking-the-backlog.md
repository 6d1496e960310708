# Trying to break the backlog, group saves, snapshots and lockers

[Late hubs](late-hubs.md), [the backlog](backlog.md), [group saves](late-threads.md), [the snapshot's new tables](slow-views.md) and [exhibits at hubs](exhibits-at-hubs.md) were written apart.
Someone who wrote none of them read them, and played them together on real programs. All was on loopback, with homes in memory, on a machine with a load of 60 to 100. A kill is `SIGKILL`, and no power was cut.

## What broke

| Found | How | Now |
|---|---|---|
| **"Your 3 exhibits are left at the hubs at A and B", when B had one.** A hub was named if it had any of them. With A then down, a colleague could not fetch the other two. | B was off while two were left, and then `sync --no-exhibits` heard from it. A full B does the same. | Fixed. The hubs that have all are named. If none has, it says "A or B". |
| **A frozen hub delays a fetch from a sound one to 12 s,** four times of four. The gate waits 4 s for it, and hubs have a head start of only 3. They are not asked again until all colleagues have been dialled in vain. | `stops/frozen_hub_delays_a_fetch_from_a_sound_one` | Open. The head start could count from the gate's opening, or the hubs could go on being asked beside the colleagues. |
| With one hub dead, a fetch takes 2.5 s, and took 12.9 once under load. `sync` takes 9 to 10 s, and a fetch that must fail takes 20. A fetch whose hubs were both killed under it, and one restarted, ended 10.6 s later. | The same two hubs | Open |
| A newcomer is not told that her work is left, if the hub was added after the others joined. `status` says that they may not have heard of it, though each had visited. | 120 members | Left as it is, since it errs on the safe side. It was not compared with the last release. |

## What held

| Trial | Checked |
|---|---|
| Six running peers with three typists each, for 50 s, twice. Two hubs were killed, frozen and, in one run, wiped; peers were killed and frozen. Two members were removed while three authors were off, and stayed on. | All 18,975 confirmed edits were there once. One digest in 0.6 s. A reader who had only the hubs got everything once it was called left. The removed got nothing that the remover, or a laptop that had been off, wrote after the removal. |
| 33 returns, one laptop at a time, among 120 members and two hubs. Colleagues relayed three removals. Newcomers joined, three starts in ten were killed at once, and a hub was wiped twice. | Each return had all that had been called left, and knew every removal. Nothing was lost or leaked, and there was one digest. |
| The editor's queue of 2 to 9 edits, 30 times, with the disk full in 20. Eight group writes failed. | The connection closed, and the next one said rightly what was saved. Each edit was there once, on a colleague's laptop and after a kill too. |
| A home with its snapshot, and a copy without, after each round of colliding edits, moved lines, suggestions and choices. There were removals, an admin's removal that crossed one of his, and accepted and restored work. | `collisions`, `cat`, `excluded`, `suggestions` and the digest were the same in nine rounds at 32,000 edits, the last with a damaged snapshot. So they were in shorter runs at 110,000. |
| 60 MB to two hubs. The poster was killed in mid-transfer, and so were both hubs, twice each. A reader was killed in mid-fetch. Both hubs were wiped under a running poster. | Each transfer resumed, and the file came whole from either hub alone. The wiped hubs were filled again unasked. |
| A removal while one hub was down, after which a colleague called at it | That hub refused the removed man an older file, and had none for him after its wipe. He never learned of the newer ones. |
| A first copy of seven million edits, killed just after a snapshot of its half, three times. Then came nothing, a removal, or damage to that snapshot. | It called itself incomplete, went on, and ended with its source's digest and text. |

Reading found no way for an operation to leave in a session that only asks, nor for a failed group to leave a wrong survey behind: a survey is believed only if the id of its last operation is the dossier's.

## Not tried

Thin or lossy lines; a relay-only path to a locker; a thread late enough to refuse spare streams; contests by trustees; a snapshot made after a removal and used after that removal lapsed. Whether the relayed removals were long enough for a parcel of their own was not checked.
