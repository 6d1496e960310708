# Word of a removal travels with its past

## The problem

A storm of the audit failed in CI: a member never converged. Of 149 storms of that size, eight at once on eight cores, 11 broke a promise. In seven, the notice of a removal had outlived every disk with
the operation, or with something that it links. Its subject was then cut off, though the graph had her as a member. There were two ways, and reading found a third.

| The word came | Without | Because |
|---|---|---|
| from someone removed | the operation | he may not read its past, or his own copy was damaged and so passed on no edits |
| from a restored home | what its user had typed since | it sends notices and no text until it has heard two colleagues. One used to be enough, so this was new. |
| from anyone | a third person's last edits | a bare pack has only its author's |

## Options

| Option | Outcome |
|---|---|
| Have the audit repeat a stranded removal, as an admin would | Not built. It would no longer see the bug. |
| Have the author's laptop sign the removal afresh, once it meets its own notice | Not built. It cannot tell a lost operation from one behind a closed lid, and the second removal would keep other work than the first. |
| Have a restored home link none of its unsent work | Built, and taken out. `revoke --since` infers that an act which leaves out a *light* edit was signed by another copy of the key. A thief's copy is a restored home, so his removals would have passed for the owner's. An appointment must link that work anyway. |
| Have a restored home keep its removals to itself | Not built. Its one colleague would go on serving the person removed. |
| **Send the end of the past along, sealed where the hearer may not read it** | Chosen |

A member is sent up to 6 KiB of the recent past in the frame of the notice (`bare/recent_past.rs`). An outsider is sent that and the bare packs in an *envelope*, which only members can open
(`bare/envelope.rs`). Its length is fixed by what he knows already, and each person has a wrap or noise, so he learns only whether his informant holds more than a notice.

A restored home seals an envelope for the members whose word would end its listening together with the carrier's. The carrier cannot open it, and passes it only to those whom he takes for members. So the text is read on the word
of two, as the listening demands. An outsider is trusted with one only as he is told of his own removal.

*A wrong guess:* that the carrier must be someone whom the backup knew. A storm then stranded a removal at a laptop that had lost its log, and so knew nobody.

## Cost

Word to an outsider is longer by 6 KiB, or 24 if he may not read what it follows, and by 230 bytes and one X25519 for each person. That is paid once for each notice on each stream. A carrier keeps up to sixteen envelopes.

## The storms afterwards

With these and the other cures that the same storms led to, none of 169 stranded a removal, and 166 kept every promise. The three others were among 38 that ran twelve at once on an overloaded machine.
Two converged in 10.5 and 12.2 s. In the third, a laptop that had lost its log barred every admin, and so could fetch no exhibit. The record did not prove that it had lost a removal, so the audit did not accept the loss for it. Its cause was not found.

## What remains

A removal is still stranded if what it needs is older or longer than that and every disk with it is lost, if the carrier withholds the envelope, or if a restored home is heard only by people who were out already. Mailboxes carry neither kind of pack.
