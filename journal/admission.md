# Admission

**The problem.** A peer must bound what one attacker can make it store, and honest members must still end identical. Those
pull against each other: whatever one honest peer accepts and builds on, every other must take, however full it is.

**The choice.** Each author has a total of **room**, which every peer works out from its graph. What a member relays for someone
else is always taken. Much new work at once is taken by only two connected peers at a time, in **turns**. None of it has a say in what
counts. [The protocol](../docs/PROTOCOL.md#admission) has the rules, and [the threat model](../docs/THREAT_MODEL.md) what they come to.

## How we knew that the first design was wrong

It charged each *sender* by a rate, and cut off an author who had forked too much (commit `63699e9`). It passed every test that we had
written. A hostile reader of the source then showed that it failed in both directions.

| It hurt honest people | It did not stop an attacker |
|---|---|
| An admin's 10 MB import delayed the revocation behind it by 267 s | A rate has no end: plain writing grew for ever |
| Half a million keystrokes took 33 s to be accepted | Different forks for each peer came to eleven times the bound |
| An admin who restored a backup looked like a flood, and was refused for good | Rates began afresh at each restart, and work that the estimates left out froze a peer for 49 s |

The mistake was one of kind. A rate makes large honest work slow and leaves patient hostile work unbounded. A total does the opposite.

## The schemes that were built

The losers are small changes to the real one, in `alternatives/admission/schemes.txt`, and `make schemes` runs them. These figures are from
the real replica on a virtual clock and an 80 ms, 100 Mbit/s link, so they leave out the processor.

| Scheme | Kept of 77 MiB, written to one peer after another | Kept of 108 MiB, shown to 12 connected peers at once | Three isolated peers, each flooded, then meet | A 20 MB import reaches everyone |
|---|---|---|---|---|
| No limits | **77** | **103** | **stopped after nine minutes** | 0.18 s |
| Room along each branch, as a rule of form | 47 | **103** | **423 MB, and no agreement** | 0.18 s |
| Totals for each author, whoever sends | 47 | 19, but **the peers disagree** | **never agree** | 5.4 s |
| Totals and free relays, with no turns | 47 | **103** | 2.1 s | 0.18 s |
| **Ours**: the same, with turns | 47 | 30 | 2.1 s | 5.4 s |

- *Why not a rule of form.* It is the tidiest, since every peer decides alike. But it can only look at an operation's own past, and a
  fork has a small one.
- *Why relays are free.* Ann's total for Mal is full of forks that Bob never saw, and Bob types after other forks. If Ann charges Mal for
  those, she can never take Bob's edit.
- *Why turns.* We first thought that totals were enough. Six real peers then grew by 96 MiB, as each took a different plain log before it heard
  from the others. With turns they grew by 24 to 26. The price is the last column: an import is paced, so that relays can keep up with it.

## Wrong turns

- **Who gets a turn.** We tried on paper a baton that the author passes on, reservations that peers add up, and serial numbers by the clock. The
  author can fork a baton, and a lapsed reservation either holds room for ever or can be spent twice. "The two lowest keys among live claims"
  needs no agreement and no memory.
- **A fixed trickle** of 4 MiB cost the main job 180 ms, since an ordinary catch-up had to wait for a turn. A test of round trips caught it. The
  trickle is now a share of the room that is left.
- **Estimating work.** Each attack found a step that the estimate had left out. The host now measures the processor time of each frame, and
  only time that brought nothing new is charged.
- **Limiting admins.** An admin can give themselves room, so a limit on their plain writing would stop only an honest one.
- **Counting forks as plain work.** They cost more than their size, and every sync has steps that are linear in branches. So they count three
  times, and each has a price, of which the first 128 are cheap, for the sake of restored backups.

Reviewers then found many holes in turns, and honest people whom they left waiting. [Those have a page of their own](hostile-reviews.md).

## On real peers

Two million operations and an office link, three runs each, on a machine that ran nothing else (`tideline-lab bench import` and `bench siege`).

| | Measured |
|---|---|
| A 20 MB import, or a million keystrokes, is accepted | 5.63 to 5.64 s, and 5.98 s |
| A revocation during the import is enforced | 47 to 51 ms |
| Four peers under each attack: a save, p99 | 6 to 41 ms, but 58 once under large forks and 85 once under demands |
| The same: an honest edit arrives, p99 | At most 231 ms, but 812 once under demands |
| After removal with `--since` and a restart, against peace | Load 0.7 to 1.35 times, memory at most 1.15, catch-up about 1.0 |
| After an ordinary removal, with 20 MB of pastes that still count | **Load 3.3 to 3.9 times, memory 2.9, catch-up 2.2** |
| 48 peers and 48 copies of the attacker, on 32 cores | Disk 27 to 29 MiB. **Saves 162 to 220 ms, arrival 1.3 to 3.7 s**, and one run was stopped at 150 s. |
| The main job, against the first design | Median 187 to 188 ms against 183 to 187; p99 202 to 209 against 194 to 201 |

The siege first weighed disks only at its end, after junk had been set aside, and so flattered us. It now weighs them under attack as well, and
fails if the attack did not arrive. In one run on three peers, a million keystrokes for each took 37.5 MiB, of which 1.8 was left at the end.

## What it costs

Free relays are a gift to anyone with two keys, and peers that are kept apart each add a room. We found no way round either that keeps honest
work. An honest editor who writes more than a room waits for an admin, and is warned from three quarters on.

## Tests that were eased

Each was checked by someone who had not changed it. [The reviews](hostile-reviews.md) have later ones.

| The change | Verdict |
|---|---|
| A catch-up beside a flood is timed after the flood has been passed on | The first meeting was then not tested at all. It is again, with a bound of its own. |
| Ann starts out knowing that the others hold her dossier | True to life, but it hid the cost of a wrong guess, which now has a test of its own |
| A live edit is given a round trip before the next, to arrive exactly once | Upheld, beside a test with no pause, in which it arrives at most twice |
