# What a removed peer hears

## The problem

A finally removed editor recovered the text typed after his removal, byte for byte, in under a second. He guessed each
keystroke's id and asked whether it was held. We had guarded packs, and thought of nothing else as an answer. These were
answers too:

| He sent | And learned from |
|---|---|
| A name, in tips, a probe or an offer | The bit in Holds, or whether he was asked for it |
| A pack of guessed operations with no signature | It was taken if we held them, since a duplicate needs no proof |
| His own edit, anchored in a guess | A missing ancestor began a new epoch; a bad proof closed the stream |
| Nothing | Every later permission operation; the stream's end when the dossier fell idle; a budget scaled by its size |

## Options

**A second dossier that holds only his past.** It cannot leak, by construction. But it is a first copy's work and memory
for every caller, about 100 MB for the standard history, and a removed admin can mint callers. Not built.

**Tell him nothing about his packs.** Always say Stored. Then he fills his allowance nearly full, sends an edit that is
anchored in a guess, and sees from the next decline whether it got in. And an honest person is never told that their work was
not kept.

**Stage against the whole graph, then check the new operations' past.** A guess can ride along with a good edit, unsigned, and
is not new if it is right. Counting the pack's operations does not help, since he can pad.

**Confine the pack to a view** (chosen). The reader notes what each record spelled out. The pack must name nothing but that and
the view, and carry every signature for what it adds, whatever we hold. All refusals then get one answer. It is sixty lines in
`pack/confinement.rs`, and costs members nothing.

The price is that what he handed over is forgotten with the stream, so he hands it over again when he next dials.

## Where packs are cut

A pack can end only at a kept signature, and joining blocks drops signatures. Blocks are joined when 256 have gathered, so the
cuts in a long readable past showed whether people had been writing. Never joining blocks from before a revocation would leave
hundreds of loose ones for each. Instead blocks are joined only within *segments*, found greedily from the first operation,
which later operations cannot move. An outsider's packs end there. His past is sent only if the revocations' own signatures
prove it, since whether any other is still kept shows whether its author has written since.

## Wrong guesses

- I took a revocation to carry the signatures of its whole past. It leaves out those that an earlier revocation carries, so
  the second person to be removed was only warned.
- I sent the line of charters whenever a deciding operation had an endorsement. A removed admin can endorse his own removal, and
  so was sent every later charter. The two worlds missed it until the prober could endorse. Only trustees' votes are heeded now.

## Can the test fail?

`testing/sim/src/worlds.rs` sends the same frames to two laptops, of which one has gone on writing and compacting. The prober holds all
of that, with its ids and signatures. Breaking each of these makes it fail: answering from the view, confining packs, one answer for all
refusals, sending only deciding notices, and cutting at segments. Removing the check on the links of his notices did not: none of
them passes, so holding one changes only how long we take. It stays, for that reason.

## What remains

Time, as [the threat model](../docs/THREAT_MODEL.md#what-is-not-promised) says. The order and batches in which his readable past reached
us, which others' writing at the time can affect. And a permission operation that decides either peer's standing carries a digest of what
its author had seen, which is why ids are salted too.
