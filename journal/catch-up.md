# Catching up: each bottleneck in turn

The first wall, signatures, was [gone round](signatures.md) before there was anything to measure. This is what was left in
[the baseline](baseline.md). The final figures are in [PERFORMANCE.md](../docs/PERFORMANCE.md).

## 1. Loading

A peer that had just started took 500–600 ms on the office link, against 240 warm. It was replaying its log, which is mostly
finding each run of typing its place in the text. With every keystroke in a new place, that was over 3 s.

**A snapshot** holds the runs and the order of the characters, and nothing that a verdict affects. Permissions are decided afresh at
every load, so a stale or damaged snapshot can cost time but never change an answer. Starting fell to 0.44 of what it was, the
cold catch-up to 0.46, and the fragmented one to 0.8–1.0 s. It costs 5 MB of disk. What remains is reading 64 MB of [ids](hashes.md).

## 2. One round trip too many

Office took 238 ms against a floor of 168. The laptop's own work left only after it had heard its colleague's tips. But work that no
member is known to hold is very likely missing there too, so it now goes **right behind the laptop's tips**, as a guess. Office fell
to 184 ms, and hotel from 506 to 380.

It helped only if the laptop's side was really unshared. If it got that work from a third member, it took the extra half round as before,
and our benchmark hid that. [The preview](preview.md) has replaced the guess.

*A wrong guess:* when a crash had lost the record of what was shared, we fell back on the laptop's own latest operations. That sent
20,000 duplicates, and was dropped. No hint is better than a bad one.

## 3. The signatures that go with a revocation

A revocation carries a signature for each branch of its past, 48 kB for 300 authors, so that its subject can be shown exactly that past.
Among 300 peers in a duel, everyone sent and checked them again and again, and agreement took 9.0 s. A pack now **leaves out those that
its receiver is known to have**, and the duel takes 1.0–1.7 s.

*This had a bug, and it was a bad one.* A receiver may have let a signature go since, and could then be sent the same lean pack for ever.
The short simulation passed, and the long one had not been run again; seeds 7914 and 49628 found it. A second try now carries every
signature. The long simulation takes two minutes, and belongs after every change to the protocol.

## 4. The dossier's thread

With the link out of the way, a timeline of one loopback catch-up showed this, on the side that receives the revocation:

| Step | ms | Where |
|---|---|---|
| Finding and packing what to send | 1.1–1.7 | the dossier's thread |
| Checking some 450 signatures | 9 | another thread |
| Reading and hashing 10,000 operations | 4.8 | the dossier's thread |
| Storing them | 1.1 | the dossier's thread |
| Deciding them | 1.0 | the dossier's thread |

The last three are one job, and a keystroke that came during it waited: 13 ms at p99, against a target of 10.

| Option | Verdict |
|---|---|
| Smaller packs | Each needs its own signatures, which are already the largest cost. Not built. |
| Sign the keystroke beside the pack, and apply it afterwards | The next keystroke needs the first in the text, so there would be two texts. Not built. |
| Pause the reading, and keep the ids so far | The ids depend on how short names were resolved, which could change meanwhile. Not built. |
| **Abandon the reading, and begin again** | A draft could already be rolled back. People leave gaps between keystrokes, so the second try nearly always fits. |
| That, and signatures on two threads | Built, and lost |

In three turns each, of 80 trials with 40 keystrokes a second and no flood:

| | Keystroke, p99 | Catch-up, median |
|---|---|---|
| Before | 13.5, 13.1, 12.8 ms | 25.9, 25.8, 25.5 ms |
| **Abandoning** | 8.7, 8.8, 11.3 ms | 25.6, 24.8, 27.7 ms |
| With two threads too | 9.5, 11.8, 23.7 ms | 26.5, 27.8, 29.2 ms |

*A wrong guess:* two threads should have taken 4 ms off the largest step. They made both figures worse. With only two cores, the second
thread probably takes the one that the network and the keystroke need, but we did not show that. It was a dozen lines, and was deleted.

Under a flood the p99 is 10.4–12.5 ms, so the target is still missed.

## 5. Waiting on memory

The worst shape of history is one in which every keystroke is in a new place. Applying 2 million of those took 4.0–4.3 s against a
target of 3, and a catch-up three times as long as usual. Hashing was a tenth of it. The rest was cache misses: a link into an old operation
is four look-ups, each needing the answer to the last.

- *Huge pages* gained 14%, and were not adopted.
- **Looking ahead.** A scout skims the next 32 records and takes each step for all of them together, so that the waits overlap. Reading a
  pack fell by about a quarter. Writing one does the same.
- *A wrong guess:* the text's leaves were already fetched ahead, so we put the time spent there down to mispredicted branches, and
  made the search one comparison. The profile hardly moved. It was a miss after all, on the *neighbour's* entry in a table that nothing had
  fetched. The neighbour is nearly always in the same leaf, so it is now read from there.
- **Not walking.** Before sending, a peer walked the whole difference to find its past: 11–17 ms in this shape. When it is sending
  everything, there is nothing to find.

Together these brought applying to 2.75–2.99 s.

## 6. Memory that was not given back

An idle peer with 22 dossiers held over 40 MB, and once 155. We blamed the allocator, and tuned it. But a closing dossier could also be woken
again by its own new streams, which would explain the 155. With that fixed, the same seed gave 57 MB without the tuning and 28 with it, so both
stay. About 20 of the 28 are the program's own code.

## What next

Leaving [ids on disk](hashes.md) would take an open dossier from 100 MB to 36. What is left on the wire is in [the journal of bytes](bytes.md).
