# Admission

**The problem.** A peer must bound what one attacker can make it store, and honest members must still end identical. Those
pull against each other: whatever one honest peer accepts and builds on, every other must take, however full it is.

**The choice.** Budgets delay, they never decide. The sender pays, not the author. What an author brings in their own name
has a tight rate and stops at a proven flood of forks; what a member relays has a wide rate; excluded work has a fixed
allowance, except where a member says that counted work needs it. [The protocol](../docs/PROTOCOL.md) has the table, and
[the threat model](../docs/THREAT_MODEL.md) what it comes to.

- *Why the sender.* The receiver cannot tell an honest relay of a flood from the flood, except by who brings it. The relay
  has already paid once, at its own door.
- *Why a flood is still taken until it is proven.* A restored backup is a fork too. And the proof is then just more edits, which
  spread to the admins with no new kind of message.
- *Why weight.* Bytes on the wire mean nothing: 200,000 keystrokes of one letter compress to a few kilobytes, and take 9 MB.
- *Why puppets share an account.* Keys are free to anyone who was ever an admin.

Unless it says otherwise, every figure here is from the real replica on a virtual clock and an 80 ms, 100 Mbit/s link:
`cargo test -p tideline-sync --test sync budgets -- --nocapture`. They are exact and repeatable, and they leave out the
processor.

## The schemes that lost

Each is a small change to the real one, in `crates/tideline-sync/schemes.txt`. `make schemes` builds and tries them.

| Scheme | A removed editor offers 700,000 keystrokes for 10 s | Honest work on forks that the receiver refused | A member relays a million keystrokes by one author | A member's own 800,000 |
|---|---|---|---|---|
| No budgets | **all kept** | arrives, with 9,938 forks | 0.2 s | at once |
| One flat cap for each author | 364,712 kept | **never arrives: the texts differ** | **stops at the cap: the texts differ** | **stops at the cap** |
| The author is charged, whoever sends | 364,712 kept | **never arrives: the texts differ** | **not done in 10 s** | 33 s |
| A rate for each sender, and nothing else | **638,246 kept, and growing** | arrives, with 9,938 forks | 0.2 s | 33 s |
| **Ours** | 364,712 kept | arrives | 0.2 s | 33 s |

With no budgets, ten simulated seconds of one-character forks were still running after several minutes on a busy machine,
and we stopped them; with budgets the whole suite takes ten seconds. Several steps of a sync are linear in the number of
branches, so it is branches and not bytes that have to be scarce.

The flat cap fails in the way that matters most. Ann's cap for Mal is full of forks that Bob never saw. Bob, who has not heard
of Mal's removal, types after other forks. Ann can now never take Bob's edit, and both believe that they are up to date.
Charging the author fails for the same reason, and also throttles every relay of a prolific writer.

## Ours, under attack

One attacker, as fast as it is read from, on a peer that then does a catch-up of 20,000 edits and a revocation.

| Attacker | Attack | Weight kept | Disk, uncompressed | Branches |
|---|---|---|---|---|
| stranger | any, with five kinds of false credentials | 0 | 0 | 0 |
| member or removed | orphans, forgeries, bombs | 0 | 0 | 0 |
| member | forks of 1 character | 17 kB | 21 kB | 95 |
| member | forks of 20,000 keystrokes | 13.5 MB | 10.6 MB | 15 |
| member | forks of 4 pastes of 50,000 characters | 12.0 MB | 4.8 MB | 6 |
| removed | forks of 1 character | 23 kB | 29 kB | 128 |
| removed | forks of 20,000 keystrokes | 15.6 MB | 12.2 MB | 17 |
| removed | forks of 4 pastes of 50,000 characters | 16.0 MB | 6.4 MB | 8 |
| removed admin | puppets that revoke and write | 381 kB | 118 kB | 369 |

The catch-up took one round trip every time. But a member's accepted forks count, so they must be passed on, and
that took up to 439 ms more. Our first test timed the two together and got 268 ms, over twice the 120 of that day: a peer that meets an
attacked one for the first time does wait for the flood, once, and at most for one flood of each peer that was attacked.

**With real processes**, on 2 million operations and a machine at twice its cores in load, the heaviest attack that we know is
forks of twenty 1,000-character pastes (`scripts/full/siege.jsonl`). These are all the runs that we made with this allowance.

| Attacker | Memory | Disk | A 1% catch-up beside it, against 0.23 s in peace |
|---|---|---|---|
| removed | 44 MB, 51 MB | 9.2 MB | 0.30 s (1.3 times), **0.53 s (2.3 times)** |
| member | 28 MB | 5.5 MB | 0.40 s (1.8 times) |

So memory is about three times the weight kept, and the aim of at most twice as long was missed once in three. That attacker also
claims to hold nothing in each new epoch, and was sent its 2.5 copies of the past meanwhile.

## What attacking it found

The scheme held. What failed was nearly always something that no budget covered.

| Found by | What was wrong | Now |
|---|---|---|
| The simulator | A peer with a damaged or partial copy believed whoever it dialled to be a member, **and sent them its text** | Only a peer that holds nothing believes anyone |
| The simulator | A removed admin's valid revocation followed forks that only she had accepted. Coming from a non-member they were a flood, so it never arrived. | A former member may hand over others' forks, at their own rate |
| Reading that failure | A member whose grant came late in a long history was held to an outsider's rate, after the first 24 MiB | An admin's notice counts, and so does being a member before the pack |
| A test of the proof | A flood was declined one fork before it could be proven, so admins never saw it | Only what is stored is weighed |
| Reading, then a test | 4,000 held notices took 35 ms to decide, for each empty frame, and were charged 5 | Charged by their number |
| The same | Puppets shared one account with honest newcomers, were heard without limit, and could push out everyone's notices | They are charged to the grantor in their credentials, eight at a time, with one place for notices |
| The same | A peer that offered 32,768 names in each epoch and never read had a megabyte of requests queued each time, up to 256 messages | Names count toward the limit |
| The same | Finding what a removed peer may read walks the whole history, in each epoch, and was free | Charged |
| Real processes | A removed member's pastes grew a peer by 68.6 MB, over the 67.1 allowed, with an allowance of 24 MiB | 16 MiB |
| Real processes | A first copy came from every partner (3.0 copies from three), as a push or a pull brings its whole past | One partner at a time: 1.0. On a link too slow to bring a pack a second it was still 2.5. |

## What it costs

The allowance is a real trade. At 24 MiB it held about 540,000 keystrokes and broke the bound on memory. At 16 MiB it holds seven
times the 50,000 of a three-day absence if they come in runs, and twice if no two are adjacent.

The wide rate is a gift to colluders, and a different fork for each isolated peer multiplies the bound by their number. We
found no way round either that keeps honest work. Both are in the threat model.

## Tests that were eased

Each was checked by someone who had not changed it.

| The change | Verdict |
|---|---|
| A catch-up beside a flood is timed after the flood has been passed on | The flood is no honest work, but the first meeting was then not tested at all. It is again: the visitor's work must arrive within two round trips, and the flood within 10 s. An edit made on top of a flood still waits for it. |
| Ann starts out knowing that the others hold her dossier (`recall_shared` in `Office::with`) | True to life, but it hid the cost of a wrong guess, which now has a test of its own |
| The allowance's bounds went from 24 to 16 MiB | They followed a fix to the system, and are tighter |
| A live edit is given a round trip before the next, to arrive exactly once | Upheld, beside a test with no pause, in which it arrives at most twice |
| A first copy whose source is lost had no bound on what was sent | It has one: twice the dossier |

Pacing a busy dossier changed no test.
