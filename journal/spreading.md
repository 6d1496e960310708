# Spreading: a tree, backed up by offers

## The problem

An edit must reach about 210 online collaborators within a second, and a revocation within three though a third of them withhold it. Nobody can be
connected to everyone, and nobody can be trusted to be the middle of anything.

The first design announced each edit and let partners pull it. [The full fleet](fleet.md) broke the ten seconds with it. So did 200 peers on four cores, and worse than
we expected: they were full before anyone typed, an edit took 88 s at p99, and half a minute after the last edit 15 dossiers of 16 still differed. Every timeout made
more work: a slow dial brought another dial, a slow pull another pull, and a slow catch-up another catch-up.

## What we thought it was, and what it was

We began by blaming the pulls. A profile of the phase in which nobody types showed handshakes, tips and connection churn instead. One run at each step, at `--rate 200`:

| After | Peak: an edit reaches all, p99 | Packets a second from a quiet peer |
|---|---|---|
| Nothing | 88 s | 55, still in the collapse |
| Replacing partners only for a reason | over 54 s | 45 |
| The tree, X25519, and opening only the streams that are wanted | 22 s | 25 |
| Offers ten times rarer, pings half as often and from one side, and no polling of sessions with nothing to say | 10 s | 13 |
| Pauses that grow with the machine's load, and one source for a return | 6 to 12 s | 11 |
| Less gossip, and no pushing of a bulk of permissions | 5.0 s | 9 |

The fourth and fifth rows shared their cores with the driver. Two lessons outlast the figures. **A packet is the unit of cost**: on these virtual machines about
0.4 ms with its wake-ups, whatever is in it, and each message draws an acknowledgement. And **one forking member is in every dossier's budget**: the fleet's adversary
leaves 4,000 branches, and we had been walking all of them for each partner after each frame.

## Pulling against a tree

Both were built into the real peer, with the same partners and the same adaptive waits. `alternatives/spreading/pulling.patch` turns the tree off, and has a partner
told every 40 ms. Four cores, one run each (those of pulling were stopped after the outage), until all who are online have an edit:

| | Pulling, `--rate 200` | Tree | Pulling, `--rate 600` | Tree |
|---|---|---|---|---|
| Peak: median, p99 | 4.2, 11.3 s | 1.4, 5.0 s | 8.9, 26.2 s | 4.3, 18.1 s |
| The same traffic with no adversary (the outage) | 1.8, 5.0 s | 0.6, 3.0 s | 5.4, 17.1 s | 1.3, 6.0 s |
| Packets a second for each peer, then | 100 | 41 | 92 | 47 |
| Copies at the peak | 1.5 | 1.8 | 1.4 | 1.6 |
| A third are frozen for 4 s: median, p99 | 0.7, 5.0 s | 0.6, 5.8 s | 8.1, 18.2 s | 3.1, 8.7 s |

Frozen laptops are themselves counted as late, so the last row says little. The simulator has withholders who keep their places, the root among them
(`tests/sync/spreading.rs`, 40 peers, 80 ms apart). There **pulling wins at first**: 0.3 to 0.4 s for every edit, where the tree takes 2 to 4 s for each of the first six, and
0.2 to 0.3 s from then on. We took the tree, since load is there every morning, and revocations go round it.

## Which tree

Plumtree prunes a link that brings a duplicate. With many authors at once, several links of one cycle are pruned together, and the tree falls apart as fast as it mends. A tree for each
author would lose the batching. Those two are arguments: only the [model](#the-model) has Plumtree. We built a rooted tree, as bridges do. Each peer has one parent, so there
are no cycles to prune, it is three or four deep, and ordered links deliver edits after their past.

Its price is that anyone can claim to be the root. That wins them nothing that a frozen laptop does not get, but changing the claim set everyone moving: 1,000 changes
drew 7,964 messages among three peers, until changes were rationed.

**Wrong turns.**

- Our first test of repair passed with repair switched off. Its withholders still made offers, and were caught by those. With silent ones it failed, at 5.3 s, and a peer that has had to
  make up for the tree now tells all its partners at once.
- We first lengthened the pause between pushes with the rate of edits alone, up to 400 ms. That slowed a busy dossier on idle laptops. It now follows how late the peer's own timers are.
- One worker thread for the network, in place of two, saved about a tenth in one run. We left it, not having timed a catch-up with it.

## A quiet peer

It replaced a partner every eight seconds in each dossier, and every new connection opened a stream for every shared dossier, which was soon closed again. The point of that was to heal a split.
But a peer on one side of a split has dials that failed, so it now retries those, which is cheap while they fail, and otherwise shuffles every 90 s. Forty real peers that had been split
for 45 s agreed half a second after it healed (`scripts/full/splits.jsonl`).

What is left is pings. iroh allows no more than five seconds between them, and a peer of this fleet has four dossiers, so it still takes 0.5% of a core against a target of 0.2.

## Three hundred at once

A peer with no partner sweeps the roster with short dials. When 300 came online together, the first handshakes took longer than the sweep's pause, so all of them dialled everyone, and no dial
lasted long enough to end. A duel had not spread in 30 s. Waits for dials now grow with the lateness of timers. The lab's emulated network was starved too, as one thread among thousands, and for a while
ran at a higher priority. [Measured apart](audit.md#the-fourth-round), the longer waits alone do not pass. That made the test easier, so the priority was taken out again. [Scale](earlier-scale.md#three-hundred-at-once) has the results.

### The 1,500 revocations

They are still too slow. Their 3,000 notices cross every link, and we blamed the checking of each copy's signatures. **That was only a seventh of it.** In 20 s of a profile of all eight cores:

| Work | Share |
|---|---|
| Choosing and copying notices for each partner's lane | 15% |
| Checking their signatures | 14% |
| Driving QUIC's connections | 14% |
| Sorting and holding notices | 8% |
| Saving and checking addresses | 6% |
| Taking packs, which is what the check waits for | 3% |

A dossier's streams now share a cache of good signatures. We did not skip held notices by id instead: only the dossier's thread knows what is held, and a flooder's signatures must not be checked there.
With 60 of the 300 online, in alternate runs, they agreed after 11.1, 10.7 and 10.4 s with the cache, and 12.6, 13.9 and 14.0 s without. **With all 300 it changed nothing that we could see**:
about 275 were still behind after 30 s. Comparing ids as two numbers, to save calls to `memcmp`, was slower as we built it, and was dropped.

The copies themselves are the cost. Each of the 60 received 9 MB, with or without the cache. A peer already leaves out what a partner has sent it or is known to have applied, but the whole
lot goes in one frame, before any partner can say that it has it. Two remedies have not been tried. A long past could go along the tree alone, which lets a hostile admin delay a revocation
by padding it. Or it could go in short frames, newest first, and stop when the partner names the newest as held, which need delay nothing.

### A different fork for each

A second run took 29 s, with 26 rounds and 740 kB for each peer. Its profile has no one culprit. System calls are 31% of it, and they overlap the rest: QUIC's connections 13%, choosing what
to send 6%, saving the quotas 6%, appending to the log 5%, saving addresses 5%, finding the operations that partners name 4%, and checking frames 2%. Our guess, untested, is that
299 branches spread from 299 places in many small packs, and that each pays for its own packets, commit and file of quotas. Saving the quotas and addresses less often would win a tenth at most.

## The model

`alternatives/spreading` plays one edit at a time among 210 peers at three sites, with no losses, queues or work (`make compare-spreading`). With six partners:

| Way | Copies | Messages | Median | p99 | A third withhold: median | p99 |
|---|---|---|---|---|---|---|
| Flooding | 11.06 | 11.1 | 89 ms | 101 ms | 97 ms | 145 ms |
| Plumtree | 1.00 | 11.1 | 129 ms | 168 ms | 212 ms | 2,211 ms |
| Pulling | 1.00 | 13.0 | 202 ms | 261 ms | 1,372 ms | 2,530 ms |

**Permission operations are flooded.** They are rare, and nothing else is as hard to hold up. From this table we first chose pulling for edits, since the tree saved only two messages in thirteen. The
mistake was to think that offers must be prompt. Behind a tree they can be rare.

## How many partners

No way helps a peer whose partners all withhold. It waits until it is given another.

| Partners chosen | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|
| Revocations that miss someone, if a third withhold | 48% | 9.6% | 1.3% | 0.3% | 0.0% |
| Messages for each edit and peer, pulling | 7 | 9 | 11 | 13 | 17 |

We began with four, reasoning that eight or so links would hardly all be bad. For one peer that is so, but the target is
about the unluckiest of 140. In a fleet of 1,400 real peers, a revocation reached all but one within 145 ms, and that one
after 4,019 ms, just after the withholders were let go. So a dossier of 200 or more now has six, and one of 100 has five.
On the same workload that took the median machine at the peak from 54% to 62% busy, and the p99 of an edit from 583 to
718 ms.

Two other cures were worked out on paper and dropped. Having everyone call one more member after a revocation finds the
stranded peer less than half the time. Having the admin call everyone is certain, and is 300 handshakes for each dossier
from a laptop that may be removing someone from 22.
