# Admission

**The problem.** A peer must bound what one attacker can make it store, and honest members must still end identical. Those
pull against each other: whatever one honest peer accepts and builds on, every other must take, however full it is.

**The choice.** Each account has two token buckets, its **quotas**: 128 MiB a day from its author, and 512 MiB a day in all. They slow
an author and never stop one, and have no say in what counts. [The protocol](../docs/PROTOCOL.md#admission) has the rules, and
[the threat model](../docs/THREAT_MODEL.md) what they come to.

## Two designs that lost, and how we knew

Each passed every test that we had written, and was then broken from both sides by someone who had not written it.

| Design | It hurt honest people | It did not stop an attacker |
|---|---|---|
| A small rate for each *sender* (`63699e9`) | A 10 MB import delayed the revocation behind it by 267 s. An admin who restored a backup was refused for good. | Rates began afresh at each restart, and different forks for each peer came to eleven times the bound. |
| **Room**, a total for life of 48 MiB for each author, with free relays and **turns** (`e437d16`) | An editor's ninth daily import was cut short, and said "Saved". Restoring 6 MB of her own used 52 MiB. Our own lab had to read scripts ahead and give room. | Relays had no bound, so a member with a former editor's key brought 150 MB in 5 s. |

From the first we concluded that a rate was the wrong kind of limit. That was the wrong lesson: the rate was too small, was charged to
the wrong person, and was not saved. The second chased a bound of 64 MiB for an attacker, when one honest author needs more than that.

## Room and turns against quotas

`HISTORY=200000 alternatives/admission/compare.sh` ran both alternately on real peers and an office link. These are single runs, on a
machine with four times as much work as cores, so the sizes are sound and the times are rough. Each pair is room and turns, then quotas.

| Honest work reaches a colleague | Room and turns | Quotas | Ratio |
|---|---|---|---|
| A 20 MB import | 5.7 s | 2.8 s | 0.48 |
| A million keystrokes | 6.4 s | 2.8 s | 0.45 |

| An editor attacks eight connected peers for 20 s | Disk, MiB | An honest edit arrives, p99 | All agree after the removal |
|---|---|---|---|
| Small forks | 2.2, 2.2 | 73 ms, 71 ms | 0.5 s, 0.4 s |
| Large forks | 9.9, 11.4 | 125 ms, 107 ms | 1.1 s, 0.9 s |
| A different 20 MB for each peer | 29, **147** | 2.9 s, **23 s** | 5.7 s, **30 s** |
| A different million keystrokes for each | 51, **276** | 1.6 s, **20 s** | 1.1 s, **9.2 s** |

The seven checks of `scripts/full/crowd.jsonl`, on 39 peers, took 0.3 to 1.9 s before and 0.2 to 1.8 s now.

**The last two rows are the price of giving up turns, and they miss the ten seconds.** Every peer takes its own flood before it hears of the
others', and must then pass it on. The honest edits' wait was later [traced to the receiver's queue, and cured](slowest.md). We chose quotas all the same: turns took 600 lines, slowed every honest return, and cannot help
where peers are apart or work comes by mailbox, while this attack needs a sitting editor and ends with their removal.

## Choices within the quotas

| Choice | What else was tried or worked out |
|---|---|
| Two buckets | With one, whoever sends, peers that were each shown a full bucket can take nothing from each other until it refills. |
| Two prices for a fork: 1 MiB first hand, 8 KiB relayed | With none, a bucket holds two million one-key forks, and every sync has steps that are linear in branches. With the high price in both, five peers that were each shown 128 tiny forks, some 30 kB, could not converge. |
| A removal gives its subject fresh buckets | A revocation follows the work that it keeps. A peer whose bucket the flood had emptied could not apply the very step that ends the flood. The price is that a colluder can relay 512 MiB more on that day. |
| The wall clock, counting only its steps forward | The host's timers stop while a laptop is off, so an editor who works an hour a day would get an hour's refill. |
| A refusal says how long to wait | Trying every 30 s would send a pack of up to 4 MiB each time, for hours. |
| On a nearly full disk, an account may not hold more than is left | A fixed reserve would stop everyone's keystrokes and revocations too. A limit on the day's use lets a patient attacker through. |
| A first copy drains nothing | A newcomer would otherwise refuse the live edits of whoever had written most. |

## What it costs

- An attacker can make a peer hold far more than before, until an admin acts. The alert comes at 64 MiB, with the removal that ends it.
- Without turns, an author uploads a large import to every partner who asks before a colleague has it, where turns held that to two.
- Peers that are shown more than 512 MiB in all stay apart, and say so. Five isolated peers are enough.
- A pack with more than 128 of its sender's own forks never fits first hand. It takes a third member, or `sync --force`.

## Checks

`testing/sim/delays.txt` puts back defects, and `make mutants` fails unless the tests on the virtual clock notice each. Our scripts'
`weigh` steps now have limits, of at least twice what was measured. `make test-attacks` runs the quotas at full size.
