# Checks that could not fail

Four of our own checks passed whatever the system did. Each now has a test that shows it failing.

## An attack that delivered nothing

A script's check passed beside an attacker who never reached its target, or whose frames nobody read. That is also what becomes of every attack, silently,
when a change to the protocol makes its greeting invalid.

| What might count as delivered | Why not |
|---|---|
| Bytes sent | They may sit in a buffer, or follow a greeting that was refused. |
| What the target stored | A good defence stores nothing. |
| What the target says of itself | It is the thing being tested, and most refusals leave no trace. |
| **An answer to a query that follows the items** | Chosen: a stream is read in order. |

A target rightly hangs up on a forgery, so that counts as reading one batch, if it had answered before. A stranger is never answered, and can only knock: for
anyone whom a target does not list as a member, being turned away is enough. We ran nine kinds of attack as an editor, a reader, a removed editor, a removed admin and
a stranger, to see that no fair script fails.

That showed two things. Our first version took any answer to a removed attacker for a refusal, and most of those attacks then passed with nothing delivered,
because **a small check is over before the attacker has dialled**. So the script now waits for an attack to get under way, and an answer alone is accepted only after ten
seconds. What is still too kind: a member whose every batch is malformed by our own mistake delivers one batch a stream. `weigh` shows that, as few items and many
hang-ups.

## The fleet's duels and excluded edits

The report wanted one loser of each duel, and either would do. It now works out the rule's: the founder appoints in a known order, so the senior is known, and wins
if they signed at all. For hiding we needed an answer that does not come from the peers' agreement. Each remover notes what it shows of its subject's work straight
after signing. Nothing that reaches it later can have been kept, so the text in the end must show exactly that. The report counts how many acknowledged edits had to be
hidden, which on one machine may be none.

## The audit

It passed a promise with no checks at all, and counted checks that could not have failed, such as one member's agreement with itself. Each promise now says what a run
must have had in it. We expected that to bite in one run of twenty, on convergence.

It bit in six runs of six, and in the three that we looked into it was **secrecy: the check that a removed peer gets no newer text had not been running.** It waited for a removal that nothing could undo, by a founder
whose every remover had kept it. But the hostile admin revokes every founder, keeping nothing. That revocation can never outrank a founder, so the check now disregards it, and
on those three records it then ran, and passed. The figure for secrecy in earlier audits was largely, perhaps wholly, of strangers.

A storm's outcome is up to the scheduler, so `make test` records up to eight, until one has tested everything, as about one in two does. A breach in any of them fails it.

## The catch-up benchmark

With typing on, it compared digests after a second, untimed sync. [Its own page](timing-a-catch-up.md) says what it does now.
