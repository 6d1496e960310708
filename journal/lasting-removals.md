# Making a final removal last

## The problem

Version 2 of the rule called a removal final, and then let honest people undo it by accident. A new charter starts the count of votes
afresh, and its author upheld only what they knew to be carried. So a removal that raced a charter was simply left out, with no attacker
involved. Worse, our own default left out any motion that had needed the vote of someone who was leaving, so one trustee's retirement
was enough. We had filed the first under "a charter can drop a motion", and had a passing test that demanded the second.

[Version 3](../docs/RULE.md) changes little of the deciding: `waives`, `drops`, and that a carried removal is final only once it is firm.
The weight is in what an honest trustee will sign. This page is about turning that table into software.

## One gate for every vote

Seven commands can end in a vote: `propose`, `vote`, `confirm`, `vote-out`, `replace-key`, `repair` and `contest`. Before, each chose its
own charter and its own checks. The guarantee fails if any one of them forgets a rule, and `contest` was the easy one to forget: it endorses
its own revocations, which a trustee who has voted for a charter may no longer do. So all now go through `acts/voting.rs`, which has the five
rules at its top. A command only says what terms it wants.

| Question | Options | Choice |
|---|---|---|
| A vote that the rules forbid | Refuse, as version 2 did; or write a charter on top | Write on top. A refusal left two trustees each waiting for the other. |
| A motion that one backed, which lost | Uphold it; drop it; ask | Uphold it if that changes no member and no edit. Otherwise refuse until it is named in `--drop` or `--uphold`. |
| Changes compared with what? | With the present state; with the same charter without it | It must differ from both. Against the second alone, a trustee is asked about a motion that only keeps things as they are. |
| May `confirm` vote for a charter that upholds more than it asked for? | Never, as before; always | Only if the charter has a vote and the rest changes nothing. "Never" cannot end, since each voter must add what they backed. |

## Two changes begun apart

Only one follower of a charter can be in force. We considered merging the two changes in the step that a trustee is shown, which saves a
round of votes. But then someone who means to vote for a new key also votes for a fourth trustee, unasked. Instead one change is adopted,
and the author of the other is told that it was overtaken, with the command that makes the same change to the new trustees.

Showing each trustee the other's charter makes their votes cross: both are adopted, and if a trustee has been removed the line needs a repair.
So a trustee is not prompted for a charter that is earlier than one that they voted for, unless theirs can no longer be adopted.

## What went wrong on the way

- **A waiver can arrive before the revocation that it waives.** The incremental path assumed that a new revocation closes every seat that
  is already known, which was true by construction for two versions. All 356 vectors passed with that assumption in place. Random histories
  in shuffled orders found it at seed 18.
- **Two trustees wrote the same charter for ever.** The person whom they were dismissing had removed them both, and we looked for a matching
  proposal only among those of members. Version 2 never showed this, because a plain vote for the revocation brought them back first, and
  that vote is now forbidden. The existing test of a hostile trustee found it. A removed trustee is now also shown a charter that would restore them.
- **The generator almost never made a motion that was carried but not firm**: 5 histories in 400. Voting on a removal also shows that one saw the
  charter adopted, so it takes a handover to strangers. The generator now has that episode, and its test demands the corner.

## What it costs

Trustees who start to vote the same person out at the same moment each back their own revocation. The first step is then a charter that
upholds both, so it takes two rounds where it took one. A trustee who once contested their removal, and lost, must drop that by name at the
next change of trustees, and so must those who vote after them.

## How it is checked

`voting.rs` in `testing/core-tests` lets four honest admins who seldom meet propose, vote and confirm at random, through the real planner,
while the finally removed sign what they like. After every step, a replica that hears everything must still carry each revocation that any
of them has seen firm and final. `make mutants` breaks each voting rule in turn. Two of those mutants survived at first, and have tests of their own
now: that voting for a charter backs what it upholds, and that what a charter drops is in its past. The solver's search is in [its own entry](checking-the-rule.md).

## What honest trustees did by following their steps

A reviewer had five real peers propose, confirm and take whatever step `status` showed, at random, while they heard from each other
only now and then. In 24 such stories the removal always ended final, but two never ran out of steps. Both causes were in the acts.

- **A rival that had lost was offered as a repair.** It counted as one if the charter in force was in its past, which is true of any
  proposal written while another awaits votes. One former trustee's "your step" then displaced the charter in force, and a removal that
  the new trustees had made firm was carried no more. A repair must now have the *adoption* in its past.
- **"Propose again" stayed on offer** when someone else had already proposed the same, so each press wrote another charter.

Superseding a lost charter had its own rules for voting, which left out what that charter upheld. It now shares the rules of every other vote.
