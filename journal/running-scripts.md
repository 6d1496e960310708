# Running scripts on three hundred real peers

A script may put 300 processes on a dossier of two million operations, rewind, and do it again. It must also be able to fail: a
lab that passes everything proves nothing. All times here come from one 32-core machine that was doing much else (load 50 to 170),
so trust the ratios and the byte counts more than the seconds.

## Making homes

A home is 82 MB, most of it ids, which do not compress. Building the history takes 2 to 3 s (6.8 s at worst), so the cost is all in
writing homes. What every peer shares is encoded once and copied, and each home gets its own difference appended.

A rewind leaves the homes in place, and the next copy compares them with the base and rewrites only the chunks that differ. I
considered removing the appended blocks instead, and did not build it: SQLite would keep the freed pages, an attack would fill those
first, and `weigh` would report too little growth.

| Until 300 peers are up and dialling | First run | Second run |
|---|---|---|
| Copying | 70 s | 37 s |
| After a rewind, comparing | 27 s, 18 s | 17 s, 11 s |
| The rewind itself: killing one by one, then all at once | 3.6 to 7.6 s | 1.5 s |

The 25 GB remain, wherever the file system cannot share blocks between copies.

**A written home must be as a real one would be, caches included.** Twice it was not. Without summaries, a peer with 22 dossiers would
load them all on the clock, so such a peer is now started once beforehand. Without a snapshot, each peer wrote one two seconds after
starting, and `weigh` blamed a stranger's orphans for 9.1 MB of disk and 22 MB of memory. With the real program opening the base once,
the same case weighs 0.4 and 4.1.

## When the clock starts and stops

A check's clock starts at a `sync` or `online`, and a `wait` or `crash` may come between. Polling from the check would time the script
and not the peers, so the lab reads ahead and starts a long poll on every listed peer at once. Its own work was on the clock at first
(6 ms for two small peers that lacked nothing, 8 ms for two large ones; now 1.5 ms). It stays on the clock when peers are
already connected, because they do not wait.

That clock says nothing of work done after it starts. With a partition healed late, `seconds` was 0.008 while the peers took 1.2 s to
agree. Hence `settle_seconds`.

## Can it fail?

Peers that agree may agree on a loss. So the lab's own replica never forgets what a peer once reported or acknowledged, unless the
script takes the disk away, and the peers' digest must equal its own. A test runs one story three times: a power cut on a good disk
passes, a kill on a disk that ignores syncs passes, and a power cut on that disk fails. Another gives a false value for each field of
a check and requires the right complaint. `agree` cannot be false among peers with one digest, so it is tested on peers that differ.

My first fault script typed between `online` and `crash`. At full size that step took 1.6 s, so the "crash in mid-sync" came after the
sync. It now types first. A second reader upheld that as the stricter order, since the edit may then be on no other disk, and
found no limit, time or seed of a kept script changed.

## Scripts that nobody wrote for us

Our own scripts all passed, and shared our habits. About a thousand random ones, drawn from the words alone with no expectation
but agreement, and a few written to be odd, failed in six ways that were the lab's fault. `scripts/small/corners.jsonl` keeps all but the first.

| Failure | Cause |
|---|---|
| "In use by another process", in 23 of the first 400 | A home's lock lived on in a child that another thread was starting |
| A home that would not load | A token typed `inside` another was anchored in text that its typist had not seen |
| Waiting for a removed peer to catch up | The lab had not looked at what a backdated revocation did |
| Two peers never dialled | The lab did not know that one had joined by ticket meanwhile (found by hand) |
| A peer that two admins removed at once "has not learnt" | It may not read the past of either revocation, so a warning is all that it can show. Only then is that enough. (Found by the audit.) |
| Never identical at one instant | A withholder who was a member kept writing, faster than the link was long. No system could pass that, so by default only its first edit changes the text. The siege scripts still ask for all. |

Someone who had made neither change checked the last two. Both tests had been wrong, and both replacements were weaker than they had
to be. [The warning](audit.md#where-the-audit-was-wrong) was accepted too widely, and yet not from a founder whom the trustees
outvoted after an edit. And a withholder's later operations no longer moved
the digest, so nothing required them to spread: a member who had been cut off from them passed. Now every counted operation that a
member holds at the first look must reach all the others within the 10 s, and that script fails as it should.

What still fails is at a documented limit: megabytes of a member's forks take over 10 s on the field link, 20 MB of one person's
pastes outrun their rate, excluded work beyond the allowance stays with its author, and so does the work of a removed peer that
believes every member removed.

## What the full-size scripts showed

The two runs are of different builds, twenty minutes apart. In the first, the siege and the faults shared the disk with the copying of
300 homes.

| Script | Asked for | First run | Second run |
|---|---|---|---|
| The return | 10 s | 0.38, 0.48 s | 0.36, 0.35 s |
| its slowest live edit | 2 s | 0.30 s | 0.32 s |
| Duel, ring, revenge, on 300 peers | 10 s | 4.0, 2.7, 4.4 s | 9.0, 5.9, 9.1 s |
| their bytes | | 97, 91, 232 MB | 222, 200, 366 MB |
| A catch-up under siege, against one in peace | 2× | 0.8 to 1.4×, but 13× and 16× in two cases | 0.6 to 0.9× |
| Largest growth of memory | 67.1 MB | **68.6 MB** | 49.6 MB |
| Largest growth of disk | 67.1 MB | 13.6 MB | 9.2 MB |
| Six kinds of crash under 8,000 edits a minute | 10 s | 1.7 to 6.7 s, and **12.3 s** | 0.3 to 1.4 s |
| Flipped bytes; an empty disk | | 10.0; 4.9 s | 7.5; 5.7 s |

- The second catch-up in peace (0.31 s) was slower than any under siege, so those ratios are noise: the siege cost nothing measurable.
- The 68.6 MB was real: long pastes on a removed member's forks. Admission was tightened between the runs.
- The 12.3 s was a shutdown whose restart took 12.0 s. I believe that it and the two slow catch-ups waited for the disk, but have not
  shown it.
- The duel got slower while the load fell, and its bytes doubled, which load does not explain. The cause is not known.
- No attack got its million items sent: the most was 72,000 in about 13 s. Growth under a member's forks is flat from 20 s to 60 s
  (11.3, 11.5, 11.5 MB). Under a removed member's pastes the disk is flat, but memory still creeps (35.0, 37.0, 38.2 MB).
- Grinding 1,000 variants of each of two revocations took 89 s, because each walked the history. It now takes 1 s.

## After the last fix

All five full-size scripts passed at `4ede672`, on a quiet machine, as they had at `658d3a5`. These are the ranges of the two runs.

| Script | Asked for | Measured |
|---|---|---|
| The return, and its slowest live edit | 10 s, 2 s | 0.22–0.40 s, 0.26 s |
| Duel, ring, revenge, on 300 peers | 10 s | 1.0–1.7, 1.1–1.2, 2.0–2.2 s |
| A catch-up under siege, against one in peace | 2× | at most 1.07× |
| One that also carries a different fork from every peer | 10 s | 0.45 s |
| Largest growth of memory, and of disk | 67.1 MB | 42.9 MB, 9.2 MB |
| Six kinds of crash under 8,000 edits a minute | 10 s | 0.5–0.9 s |
| Flipped bytes; an empty disk | | 3.8–4.0 s; 2.2 s |

The duel's cause was found: [the signatures that go with a revocation](catch-up.md#3-the-signatures-that-go-with-a-revocation).

A peer reads an attacker only as fast as its budget allows, so a million items take far longer than the siege waits. With the wait raised
to ten minutes, a member got 591,000 orphans or 520,000 forks through, and a removed member 254,000 or 310,000. None grew the peer's disk by
more than 1.1 MB, or its memory by more than 19 MB.
Given twenty minutes, a member sent the whole million orphans, which cost 14 MB of memory and 0.4 MB of disk, and the whole million forks,
which cost 18 and 0.7.
