# One roster for access

## The problem

A permission operation waits for the edits that its author had seen, and meanwhile goes ahead as a notice. Three rosters had grown up in
that gap: the applied one, an *enforced* one with the notices that a current admin *vouched* for, and an *expected* one with all of them.
A notice also had a meaning of its own, closing only the seats that its author had seen, and 2 MiB of them were dealt out in ranked shares.

A review found seven attacks there. The worst: a finally removed admin reached a returning laptop first, with backdated revocations of everyone
who knew. The laptop then took the founder for a removed person, so her notice was not vouched for and her packs were beyond an
allowance. It served him for good. Each defence had been added for one attack, and each read a different roster.

## The decision

**A notice means what its operation means**, and there is one roster for access: the rule applied to all that is held. It lives in the
`Dossier`, so every copy that a plan, a preview or a list of people is made from carries it.

| What replaced what | Why |
|---|---|
| Live keys, for vouching | Whether a key can still revoke or vote is a question for the rule. The captured laptop's founder is contestably removed, so she is live. |
| An inbox for each stream, for ranked shares | Nothing is shared, so nothing can be displaced. What is not held waits, and the sender never needs to be told what was dropped. |
| A token bucket for each account, for a cap | A cap lets a flooder crowd out his own removal. A notice pays only for its own sponsor's part of its past. |
| A grant that waives, for a notice's special meaning | The special meaning made an admin's later removals look final while their subjects were served. |

## What was tried in thought, and lost

- **Dropping what is over the pace.** The sender believes that it has told each notice once. A later removal that has a dropped notice in its
  past would then never complete. Asking again needs a new message and a backoff, which the flooder can drive. Waiting in the inbox needs neither.
- **Charging a notice for its whole past.** The subject of a removal chooses that past, so he could empty his remover's bucket.
- **Ancestors first, with one large inbox for anyone.** It is simpler, but a finally removed admin could fill it. Newest first lets the
  receiver see a live signature before it keeps more than 64 KiB.
- **For trustees whom a founder has cut off, a motion that links only what all may read.** Under a notice that is nothing, so the motion
  would exclude all the founder's text. **Endorsing a notice** leaks nothing, but the voter cannot see which edits it keeps. So a trustee who votes for a motion
  that would restore another shows them its past, and no more.

## Wrong guesses

- Holding nothing of a finally removed admin's left his puppets untold: their grant was never held, so nothing decided their standing. A guest
  whose grant is not here now shares the view of their sponsor. An old test of secrecy caught this.
- The audit then found a founder whose contest removed everyone, and who lost her disk 0.6 s later. She was the only admin, and could not
  get a complete copy from people whom she took for removed. A first copy may now come from someone whom only the user's own notices remove.
- Two peers who each took the other for an outsider could restart their epoch for ever: 27,000 rounds in one run of the first attack's test. Each
  sent what linked things that the other had shown it held, and each refused what linked things outside its own view. Neither does so now.
- A grant at first waived only revocations that were notices. Seed 27530 with charters has one that is applied, and stands only by a notice. The
  grant did not link it either, since it was not essential, and the step was in vain.
- Opening the lane as soon as a first copy's tips came let notices overtake the Hello, which is out of phase. The simulator caught it. The lane waits a round trip,
  and [a preface on the main stream](hostile-reviews.md#the-access-roster-and-the-quotas) covers the gap.

## How it was checked

The tests in `hostile::former_admins` and `hostile::lost_notices` failed against the program from just before this change, or never ended, but for the
unseen seat, which daily quotas had cured already. The simulator no longer excuses a member who is cut off: it requires the alert, has an admin take the step,
and requires that all converge. In 8 of its first 12,000 days the notices left no honest admin, and someone stayed cut off. It counts those.

## What it costs

A contestably removed senior can be served, and can cut others off, by a notice alone. He always could by a real contest, and it ends in
the same way. The text still follows the applied roster, so the subject of a notice can change it until the content comes or he is removed afresh.
Both are tests in `hostile::lost_notices`, and are in [the threat model](../docs/THREAT_MODEL.md#what-is-not-promised).
