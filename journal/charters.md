# Charters in the engine

## The problem

Version 1 of [the rule](../docs/RULE.md) fixed the trustees for ever, and let a trustee who had been voted out complete an old
motion. Version 2 adds charters. The engine had to decide them exactly, peers had to agree on them, and a trustee had to be
able to use them without knowing the rule.

The engine and the naive model were written from the page separately, and agreed at the first run: on the 347 vectors, and on
800 random histories, 300 of them with malformed operations. The page leaves one thing open. It calls the create "the first
charter" and lets a charter be a motion; both refuse an endorsement of the create, as version 1 did.

## What peers compare

Peers must hold the same line, so the votes of a removed trustee can matter. But a removed trustee must not be able to make
everyone fetch junk.

| Option | Why not, or why |
|---|---|
| Every endorsement by anyone who was ever a trustee | A former trustee signs for ever, and each signature drags its past along. |
| Only members' votes | Two peers are in sync with different charters in force. A test shows it. |
| The lowest vote of each voter for each charter on the line | A former trustee grinds ever lower ids, each with new junk behind it. |
| **That, only while the adoption is in the past of nothing else that is essential** | The second endorsement ends it, usually within one sync. |

The page asks only for members' *votes*. That is not enough: any permission operation can show that a member is not loose, even
one that does not pass, so two peers could differ on `final`. All that a member who is on the line signs is therefore essential.
A property test gives a fresh replica just the essentials of a random history, and requires the same state and digest.

## What `confirm` may vote for

The first design voted for any pending charter that left the removed trustee out. Then Ben removes Ann, proposes himself and a
friend, and Cat's "confirm Ann's removal" hands them the dossier. So `confirm` votes only for the charter that it would have
written itself, and otherwise writes that one, which is later. A charter that names someone new needs `vote`, whose subject is
the charter. The cost is that a replacement and a confirmation, done at once, are two rival proposals.

A removed trustee can also revoke *herself*, keeping what she likes, and vote for that. Being senior, her revocation was the
one that `confirm` chose. It now comes last, and her own vote is not counted in the choice.

The first `confirm` also votes for the revocation under the old charter. That vote lapses at the adoption, and seemed useless.
But two trustees who confirm without hearing each other write two charters with one vote each, and their votes for the
revocation are then all that holds it.

## The second endorsement

It is signed when the dossier's thread has passed on its events, before anything is sent, so one `sync` carries the adoption out
and the answer back. Only a member who voted for the charter signs it. Voters are a majority, so the others are no quorum, and
software need put nobody's name to a charter that they did not choose. If a voter has since been removed, the others are asked.
An incomplete or damaged copy signs nothing, and four endorsements of one charter are the most that it will add to.

## Checked

In 1,500 random days, one hostile trustee of three or five voted for everything, wrote charters and took revenge, while five
admins who were out of step did only what the engine planned. Every day ended `final` within six rounds with nobody honest
removed, nothing that the trustee signed afterwards changed the digest, and `would_make_final` was never wrong. Each of 27
deliberate breakages of the rule and the acts fails a test.

## What remains

- If a contestably removed admin takes revenge *and* is then removed by a revocation that keeps it, `confirm` settles the removal
  as it stands, because it never excludes more than was shown. The trustees must `vote` for the first revocation instead.
- A charter upholds at most 8,192 motions. If more are carried by votes, the engine refuses to plan one.
- An attacker whose key lacks the role for an attack can no longer draft it with our engine. The test attackers forge a grant to
  themselves, so they try the signature check. Naming itself is tried by the judge, which drafts by the path that packs take.
