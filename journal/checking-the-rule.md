# Checking the rule's guarantee by machine

## The problem

Version 1 promised that nothing which a finally removed person signs matters. 263,003 random attacks agreed, and yet a trustee who
had been voted out could complete an old motion: the search had put the attacks with a vote aside. Version 2 adds charters, heights and
loose trustees, and is harder to hold in one's head. Its interesting histories need a quorum to do one exact thing after another, which
chance hardly ever does. We wanted every history up to a size, with hostile and honest steps interleaved.

## The options

| Option | Reach |
|---|---|
| Enumerating states, by hand or with an explicit-state checker | Not built. One more operation can have any author, any downward-closed past and any content: with five people, a charter alone has 48 choices of trustees and quorum, times every subset to uphold. That is thousands of successors a step, so five or six operations at best. Version 1's flaw takes seven. |
| An SMT solver | Not built. Everything here is a small finite set, so it would come down to the same bits, with a large dependency besides. |
| **A SAT solver, on a circuit for the rule** | Fifteen to twenty operations. It is `testing/rule-check`. |

The history is a few thousand unknown bits. The rule is built over them twice, with the attack and without, and the solver is asked for a
difference. Three simplifications made it small, and each *adds* histories, so an answer of "none" stays true:

- **No `prev`.** The rule reads it only to expand a `keep`, so a revocation may keep any of its subject's operations.
- **No depth, height or ids.** Seats and charters may stand in any order that agrees with the graph. That covers all grinding, and any number of
  operations that only add depth, for nothing. Real orders are imposed afterwards, to write a counterexample down.
- **No table of honest acts.** Encoding it would take a copy of the rule for each operation's past. Honest people may instead sign anything,
  except that they do not forget what they were known to have signed, and do not vote against an adoption that they have seen.

## Version 2: stating the property was most of the work

"Final, and so nothing changes" is false as it stands, since other people can reopen a removal. So we made
two exact claims. Both are needed. The first looks only at the end of the history, and so cannot tell whether *loose* is rightly defined:
that word is about what honest trustees may yet do. The second names five things that others can do to undo a removal, and says that there is no sixth.

## Why we believe an answer of "none"

- Pinned to each of the 347 vectors, the circuit gives the expected outcome. It agrees with the naive model on 200 random histories, and with
  version 1 on 200.
- Each counterexample is replayed on the naive model, with the attack and without, and it is an error if they do not differ.
- It is an error if no history of the size has an attack at all.
- Whatever is weakened, it finds the breach, within seconds. These are the fewest operations that it needed, with four people,:

| Weakened | Operations |
|---|---|
| **Version 1** | 7 |
| Final despite a seat that is not outranked, or despite being a trustee in force | 3, 3 |
| Final despite a loose quorum; despite a later rival; as if no member were loose | 6, 8, 8 |
| Without the exception for a new seat, a lapse, a new trusteeship | 3, 4, 5 |
| Without the exception for a repair, a fork | 8, 8 |
| Without the exception for a nudge to charters | 7 |

## What it found

**The guarantee, as first written for version 2, is false.** It allowed a removed person one thing: a nudge to the order of concurrent
*appointments*. But void charters add height, as void grants add depth, so they can also choose between two concurrent *charters*, and by that
undo the nudger's own final removal. [The rule](../docs/RULE.md#the-nudge) tells the story. We found it by hand, on listing what an operation's past is
used for, and the solver finds it too. The random search could not have: its unaware people never write charters.

The smallest amendment is to the words, and we made it. Counting only trustees' charters toward height would stop a removed admin but not a
removed trustee, and height must count charters that were never adopted, or a repair could not overtake them. Without the nudge the two charters
would tie and their ids decide, so what the attacker gains is a coin's toss.

We also tried, by hand: loose trustees, upholding, several removed people together, a trustee who is voted out and appointed again, and a carried
grant. None breaks it, and the search covers all of them. One thing is allowed and still surprising: **a single vote for a repair** makes those who
were voted out of that charter contestable again, with the casting vote. It is version 1's flaw in a new place, except that the label now says so.

## Making it fast enough

Times are for one core of a busy machine.

| | batsat | CaDiCaL 1.9 |
|---|---|---|
| Lemmas for the sweeps only: unruly others, 10 operations, 5 people | 22 s | 6 s |
| The same: honest others | over 100 s | over 60 s |
| With lemmas for the line too: honest, 10 and 5 | 26 s | 18 s |
| Unruly, 16 and 6 | 133 s | 65 s |
| Honest, 14 and 6 | 610 s | 368 s |
| **Unruly, 20 and 7** | 1,050 s | |
| **Honest, 15 and 6** | 1,080 s | |
| Honest, 16 and 6, or 14 and 7 | stopped after 2,000 s | |

We expected the sweeps to be the hard part. Proved equal seat by seat, they are not: nearly all the time went into the first lemma, that
the line is the same, which takes counting quorums for every pair of charters. So the solver is now given the argument that one would write on paper, as
thousands of small claims, and proves each before it may use it. A wrong one costs time and never the answer. One of ours was wrong: it took a member
who signs on the strength of a void grant for an attacker with a vote.

CaDiCaL is about twice as fast, which is worth about one operation. We chose batsat, which is plain Rust and builds in seconds, where the other adds a minute
and a half of C++ to every fresh `make test`.

## Version 3: a firm removal lasts

Version 2's second claim excused so much that it said little: a lapse, a new trusteeship and a nudge were all "what others do".
Version 3 promises that honest others do none of those, so the check now has to know how they vote. Each operation gets the line of its own
past, which needs no sweeps, and honest endorsements must keep [the rule's conditions](../docs/RULE.md#the-last-two-promises-precisely) in that view.
Who is hostile is for the solver to choose, within limits. The second claim became two, *lasting* and *deletion*.

**Waivers had only been tried at random.** They are not links, so a grant can waive a revocation that the listing by rank puts after it.
The circuit lets a grant waive any revocation that does not have that grant in its past, which is all that a hash forbids, and a little more.
Deletion needs one more exception for them, a passed grant that waives the revocation, and the solver finds that breach in five operations
if it is left out. They broke nothing else.

| Claim | Operations, keys | Seconds, on one core of a busy machine |
|---|---|---|
| Lasting | 11, 5; **13, 5**; 12, 6 | 179; 1,083; 1,004 |
| Deletion | 11, 5; **12, 6**; 13, 5 | 345; 1,039; 3,392 |
| Unruly | 16, 6; **20, 7**, under version 4 | 208; 3,340 |

None has a breach, and every lemma was proved. Under version 4, lasting at 13 and 5 and deletion at 12 and 6 still have none. The sizes in bold are the first three lines of `make check-rule`. Its last two ask lasting and deletion at 15 and 6, where version 2's claim was
checked. **Neither has been run to the end**: by the growth above, they would take four hours and nine. Two larger searches were stopped with
no answer: lasting at 14 and 6 after an hour, and unruly at 18 and 7 after 2,000 s. Under version 4, lasting at 15 and 6 had none after 75 minutes.

The circuit gives every vector its outcome, waivers and firmness included. Each of these is a test, and is replayed on the naive model:

| Left out | A breach within |
|---|---|
| **All that version 3 added**: a trustee votes for a removal, and then for a charter that omits it | 5 operations |
| `secure` and `firm` alone | 9 |
| Backing by a vote for the motion; by a vote for a rival | 7; 8 |
| No endorsing after a vote; later than every rival | 7; 8 |
| Its trustees must be members | 5 |
| The exception for a drop, a fork, a hostile voter, a fresh appointment, a waiver | 5 each |
| The exception for a repair, a removed quorum | 7 each |

Two of those need four keys. With three they showed no breach, and for a minute we took the encoding to be wrong. One condition is *not*
needed for the guarantee, at least up to nine operations by four keys: that a charter upholds what its voter has seen carried. Those who
carried it have backed it, and any quorum has one of them.

One lemma needs care. "Nobody who endorsed the upholder votes for a later rival that omits the revocation" is false, since someone can vote for the
rival first and then acknowledge the upholder's adoption. It holds of those who endorsed it *before* seeing it adopted, who are still a quorum.

## What remains

It is bounded. Two changes of charter with a repair and an attack take about twenty operations, beyond the reach of the last two claims. The lemmas look the
same at every size, which suggests a proof by induction, and nobody has written one. The check is of the rule and not of the engine, which is
[held to the model](checking-the-engine.md) separately. At random, 60,343 attacks on longer histories changed nothing, and of 57,296 that others built
on, one changed an outcome, by a nudge.
