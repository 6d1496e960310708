# Spreading: announce, and pull

## The problem

An edit must reach about 210 online collaborators within a second, each should receive it at most twice, and a
revocation must arrive within three seconds though a third of them withhold it. Nobody can be connected to everyone, and
nobody can be trusted to be the middle of anything.

## Three ways

Each peer draws some partners at random from the roster, and about as many draw it. `alternatives/spreading` plays one
edit at a time over such a network: 210 peers at three sites, 80 to 120 ms apart, 10,000 edits over 1,000 networks for
each row (`make compare-spreading`). It is a model of the messages, with no losses, queues or work.

- **Flooding.** Everyone sends it to every partner.
- **A broadcast tree** (Plumtree). It is sent on the links that have not brought duplicates, and announced on the rest.
- **Pulling.** Its author sends it. Everyone else announces it, and is pulled from if they were first.

With six partners. Times are until the last honest peer has it:

| Way | Copies | Messages | Median | p99 | A third withhold: median | p99 |
|---|---|---|---|---|---|---|
| Flooding | 11.06 | 11.1 | 89 ms | 101 ms | 97 ms | 145 ms |
| Tree | 1.00 | 11.1 | 129 ms | 168 ms | 212 ms | 2,211 ms |
| Pulling | 1.00 | 13.0 | 202 ms | 261 ms | 1,372 ms | 2,530 ms |

**Permission operations are flooded.** They are rare, and nothing else is as hard to hold up.

**Edits are pulled, though the tree wins here.** It saves 90 ms of a budget of 1,000, and two messages in thirteen: the
announcements, which are most of the cost, stay. The model also flatters it, with a network that never changes and edits
that never overlap. A real peer replaces a partner every eight seconds, and a real edit needs its causal past, so two
that are pushed along different paths either arrive out of order or bring each other twice. Pulling needs no state but
the tips that catching up already keeps, and what is offered while a pull is under way comes in one pack. The tree was
not built into the real peer, so that is an argument and not a measurement.

The price is in the last two columns. A withholder who announces and then never answers costs each victim 150 ms and two
round trips. In the real protocol that happens once for each partner, since nobody waits for a slow one again.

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

## Pacing

The model's "1.00 copies" did not survive a busy dossier. A pull brings the past of what it names, so with many edits in
flight, pulls from several partners overlap: the first fleet received **three to six** copies. And every edit was
announced at once to every partner, in a packet of its own that drew an acknowledgement, so the work grew with the edits
until the machines [collapsed](fleet.md).

Now at most two pulls are under way, and each is preceded by news of what the puller holds. One at a time made every hop
wait for the one before. News goes to a partner at most once in 20 ms for each partner that there is, staggered so that
someone is always about to be told. A quiet dossier never waits, and a busy one costs by the second, not by the edit.

Real peers, one dossier of 300 at three sites, on machines with processor time to spare:

| Edits a second | Partners | Reaches all: median | p99 | Copies, catching up included | Median machine |
|---|---|---|---|---|---|
| 16 | 4 | 449 ms | 627 ms | 1.57 | 21% |
| 16 | 6 | 409 ms | 589 ms | 1.51 | 24% |
| 176 | 4 | 656 ms | 846 ms | 1.58 | 38% |
| 176 | 6 | 607 ms | 868 ms | 1.83 | 41% |

Eleven times the edits cost less than twice the work. The model's 261 ms has become 600 to 870.
