# Arbitration between admins

## The problem

Two admins revoke each other, and every peer must pick the same winner from the graph alone. The hard part is that
a removed admin chooses their own links. A revenge signed a year later and backdated is the very same graph as an
honest duel. So the question is not who should win a duel, but what a removed admin can still change, for ever.

This page is of version 1, whose trustees were fixed. [The last section](#version-2) says what became of that.

## Published work

| Work | How it settles a duel | What we drew from it | Source |
|---|---|---|---|
| Kleppmann and Howard, *Byzantine Eventual Consistency*; Kleppmann, *Making CRDTs Byzantine Fault Tolerant* | Not addressed | Hash links give convergence with any number of faulty peers, if validity depends only on an operation's past. "No concurrent revocation" does not, so we separate well formed from counted. | Earlier project notes |
| p2panda-auth, the "strong remove" resolver | Everyone in a cycle of removals goes, even where the cycle runs through delegations | Our "both fall" | Its documentation, 0.4 and 0.5 |
| @localfirst/auth; Kleppmann's PaPoC 2025 keynote | The senior stays | Our "seniority alone". In version 6.0.0 a junior can also return by removing a bystander too, which is why our first sweep asks for *outranks* seat by seat. | Earlier project notes |
| Matrix, room version 12 | Equals cannot demote each other, and creators hold power for ever | If the founder can backdate anyway, one may as well admit it. We wanted a founder to be removable. | Earlier project notes |
| Dougal, *ERA* (PaPoC 2026, arXiv 2601.22963) | An outside arbiter orders events in epochs | It argues that a Byzantine admin can exploit concurrency to win, so finality must come from outside the duel. We agree, but may have no server. | Abstract |
| Keyhive | Distance from the root, then hash | Rank by depth, and keeping excluded content hidden | Earlier project notes |

## The options, built

All three judge the same histories in the naive model. The losers are in `alternatives/arbitration`.

- **Both fall.** No rank. A revocation excludes the revocations that it does not keep, except in a ring, where all stand.
- **Seniority alone.** Our two sweeps without trustees or endorsements: the strongest form of it that we know.
- **Tideline.** Seniority, and a fixed set of trustees whose votes outrank every seat. Votes only accumulate, so they
  need no consensus.

Each honest history has five admins, three of them trustees with a quorum of two, and two editors, all at work.
One admin is removed. In the *confirmed* rows the others then do all that any of the rules lets them: the other
trustees endorse, and the most senior who remains revokes again. Then the removed admin attacks. A cell counts the
attacks, of 10,000, that did any harm, and then those that **regained access / ousted an honest member / excluded an
honest edit**. The counts are exact for these seeds: `cargo run --release -p arbitration` printed them.

**Revenge**: backdated to their appointment, they revoke everyone who had a hand in the removal.

| Removed | Confirmed | Both fall | Seniority alone | Tideline |
|---|---|---|---|---|
| A junior | no | 10000 (0 / 10000 / 9359) | 0 | 0 |
| A junior | yes | 10000 (0 / 10000 / 9786) | 0 | 0 |
| A senior | no | 10000 (0 / 10000 / 8598) | 10000 (10000 / 10000 / 8598) | 10000 (10000 / 10000 / 8598) |
| A senior | yes | 10000 (0 / 10000 / 9967) | 0 | 0 |
| The founder | no | 10000 (0 / 10000 / 9048) | 10000 (10000 / 10000 / 9048) | 10000 (10000 / 10000 / 9048) |
| The founder | yes | 10000 (0 / 10000 / 9813) | 10000 (10000 / 10000 / 9994) | 0 |

**Random**: up to eight operations of any kind by them and two puppets, forked and backdated at random.

| Removed | Confirmed | Both fall | Seniority alone | Tideline |
|---|---|---|---|---|
| A junior | no | 342 (0 / 342 / 245) | 0 | 0 |
| A junior | yes | 138 (0 / 138 / 107) | 0 | 0 |
| A senior | no | 419 (0 / 419 / 290) | 4554 (445 / 4554 / 2023) | 4636 (429 / 4636 / 2075) |
| A senior | yes | 25 (0 / 25 / 24) | 0 | 0 |
| The founder | no | 385 (0 / 385 / 267) | 4571 (511 / 4571 / 1941) | 4646 (498 / 4646 / 1990) |
| The founder | yes | 84 (0 / 84 / 60) | 4557 (140 / 4557 / 1838) | 0 |

## Why we chose

Only Tideline's rule has a zero in every confirmed row: whoever is removed, the honest have a move that ends the matter.
Under both fall there is none. Each admin who joins in the removal is one more that the attacker can take down, and
confirming made the loss of work *more* frequent. Under seniority alone there is none against the founder.

The price is in the unconfirmed rows. Both fall never let the attacker back in. Ours does, until someone confirms, and
a random attack does harm eleven or twelve times as often. Ours is also about 2% worse there than seniority alone,
which ignores the endorsements that an attacker can use. That is why such a removal is labelled `contestable`.

## What went wrong on the way

- **Random attacks flattered both fall.** We ran them first, and it looked nearly safe, at 0.3 to 4%. But a random
  attacker seldom hits exactly the removers, from early enough. The deliberate attack takes a dozen lines and works
  every time. A low count from a random search says little about a rule; only a zero is of interest, and it needs an
  argument as well.
- **The first search never found the nudge.** In 169,123 attacks that others built on, void grants did not change one
  outcome, though a history written by hand showed that they can. It takes two concurrent admin appointments whose
  holders later fight, and the generator hardly ever made those. Once it did, the nudge appeared.
- **The vectors leave two readings open.** We tried eleven misreadings of the rule in the model, and the 336 vectors
  caught nine. They do not notice if endorsements add to depth, or if a trustee's removal looks only at admin seats.
  `docs/RULE.md` settles both, and a test holds the engine to each.

## Trying to break it

On 300,000 random histories, every finally removed person attacked
(`HISTORIES=300000 cargo test --release -p tideline-model --test guarantees -- --nocapture`).

| Attacks | Tried | Changed anything |
|---|---|---|
| With no trustee's vote | 263,003 | 0 |
| The same, with others building on them unaware | 258,762 | 9, each with a changed order of appointments |
| With a trustee's vote | 3,098 | 17 |

The vote is an exception that the rule states, but it is worth more than it sounds. Contesting a removal leaves a
trustee's endorsement lying about for ever, and with three trustees that is half a quorum. A third trustee, finally
removed years later, can complete it and unseat the founder. `docs/RULE.md` tells the story. A cure would need votes
that can be withdrawn, and a withdrawal concurrent with the deciding vote is a duel all over again, so we left it and
say so.

## Version 2

There was a cure after all, and it needs no withdrawal: a new **charter** replaces the trustees, and votes that had not seen it lapse.
Version 1 is now `Rule::FixedTrustees` in `alternatives/arbitration`, with its flaw as a test, and the command above prints a column for
each. On these attacks the two versions do exactly alike, with a zero in every confirmed row, since none of these histories has a half-finished
motion lying about. The random rows have moved a little, as attackers now write charters too, and puppets sign only where they are named.
[Checking the rule](checking-the-rule.md) is what tells the versions apart.
