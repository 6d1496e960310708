# Guiding trustees

## The problem

Under the rule's second version, removing a trustee is a revocation, a charter, a quorum of votes and then a second
endorsement from each voter. Replacing a key adds a grant. Nobody who is not reading the rule will get that right, and
a wrong step is not harmless: a vote cannot be taken back, and one for a rival charter can hand a removed trustee the
casting vote. The old screens also offered *Confirm* to admins for whom it did nothing but put them in the way of a contest.

## One request, whichever step is next

| Option | Why not, or why |
|---|---|
| A command for each operation | Three commands for the first trustee, with ids to carry between them |
| `revoke` of a trustee also proposes | It would vote for someone who only meant to lock a door, and their later `confirm` would fail |
| `confirm` votes for any charter that leaves the person out | Whoever writes that charter first could add friends to it |
| **`vote-out`, `replace-key` and `repair` do whichever is next** | Every trustee types the same line. It votes only for a charter that does just that, and otherwise writes one. |

That last safeguard has a cost, which we saw on reading it back. After Ann proposes a new key for Cat, Ben's `confirm` of
Cat rightly refuses to vote for a charter with a stranger in it, and writes a rival. So an alert carries its own remedy, which
here is a vote for Ann's charter, with the new key's fingerprint; and any preview that writes a charter names one that is pending.

Our first version of that remedy offered *any* pending charter that left the removed person out. A junior admin could then
write one naming only himself, and have it shown to the trustees as their step. Now only a charter that swaps one key, and that
a trustee has voted for, is offered so. Anything else is a separate alert, and every vote for a new trustee carries a warning.

## Plans are rehearsed

Replacing a key is three of the engine's acts, each planned on the result of the last. Signing them one at a time could
leave half an act after a crash, and could not be previewed. Since a copy of a dossier is now cheap, the plan signs them on
a copy, reads the outcome from that, and signs the same acts on the original in one batch. The copy also answers "whose step
would be missing afterwards" with the very code that answers it for the present, so the preview and the later alert cannot
disagree. A preview runs off the dossier's thread. Signing plans again on it, since nothing may arrive in between.

## Two previews

A first vote changes nothing, so a plain preview of it says "nothing", even for a charter that would exclude a year's work.
Each vote is therefore shown twice: what changes at once, and what changes once a quorum has voted too. Only the second
may say "final". The outline that guards against a change between looking and signing covers both, and the charter's terms.

## What surprised us

- The deciding vote does not make a removal final. With three trustees, the first voter has not yet seen the adoption, and
  is a quorum together with the one voted out. It becomes final at their next sync, and until then the screens name them.
- Voting out two of three founders, one after the other and with all due care, makes both removals contestable for ever,
  since they are a quorum of the first charter. The preview shows the first removal reopening. Five trustees bear two.
- Adding trustees later does not cure a sole founder, so the form for a new dossier starts at three.

## Three sentences

All of that was accurate, and a new user could not follow it. The dialog for voting someone out ran to nine statements, with
eight digits of key after each name. It said "can contest it" of now and "cannot undo it" of later, and it never said what a charter is.

| Option | Why not, or why |
|---|---|
| Reword the peer's sentences | Each explains one obstacle, and there can be three at once. Shorter words do not make them fewer. |
| A wizard, a page for each stage | A trustee takes one step and leaves for days. There is no session to walk through. |
| **The peer names the one next step, as data, and the editor words it** | Every dialog is "Now", "If you go ahead" and "After that", and every alert is the same three things. |

What is *later* now appears only after "until then" or "which then", so two tenses cannot be read as one. Four things stay outside
"Details", since missing them costs something: text that would be excluded, a new trustee's fingerprint, a final removal that would
reopen, and the peer's cautions about what is unusual. A key is shown only beside a name that could mislead.

The peer's offer of a vote names the motions that it must drop. The editor strips those, and disables the button until each is ticked,
so that "Vote" alone never drops one. The tests fail if a dialog or alert shows a word of the rule's, or a key, outside "Details".

## Explained back

A reviewer who had read neither the rule nor the source wrote down, for each of 41 screenshots, what was true, whose step was next
and what the button would do. That was one reader, and not a practising lawyer. 29 were right, 6 were wrong, and 6 left a question open.

| Screens | The reader | The truth | The screen now |
|---|---|---|---|
| Adding a fourth trustee (2, wrong) | Any two still decide | Three must | Names the number whenever it changes |
| Dropping a decision (3, wrong) | Dee comes back in | An admin's removal of her still stands | Adds "nobody is let in or locked out by this", if so; and says that the box is a condition of the vote |
| Two keys lost (1, wrong) | Either old key can get in alone | It takes both | "Former trustees have enough votes between them", and that an admin should move |
| A change that was overtaken (1) | Which change? | | Names it |
| Repair (4) | What is broken, and how do I "see it through"? | A former trustee's vote could undo a change | Says that, and to ask the others |
| Work that missed a move (1) | Who does what about it? | Someone copies it by hand | Says so |

The new wording has not been tried on a second fresh reader. These were understood but still jar: "1 to review" beside "You need do
nothing"; "must vote" on one of two cards that are alternatives; and "could get back in" of a junior trustee, who needs another's vote.
