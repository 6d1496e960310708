# Bytes: leave out what the receiver can work out

## The problem

The standard catch-up took 98 kB against a target of 60, for 8 kB of text. We logged every frame of one on the office link, and took its two packs apart.

| Part | Before, kB | Now |
|---|---|---|
| 273 witnesses | 36.1 | 20.0 |
| Records, of which about 3 are salts | 15.1 | 15.1 |
| Tips, both ways | 13.6 | 13.6 |
| The handshake, QUIC's headers and acknowledgements | 11 | 10 |
| Text | 8.4 | 8.4 |
| Receipts | 5.3 | 0.1 |
| Lanes | 4.8 | 4.8 |
| Hellos, the preview, live keystrokes and the rest | 3.7 | 3.6 |

That is 98 kB then and 76 now, or 80 on average over many trials, so **the target is still missed**. Two earlier steps had brought it down from 155: a lean early pack with short lane
names and its sections compressed apart (112–125), and then no probing for larger packets and a bit for each tip that is the same (96–111).

## Short witnesses

Half of a witness is a key and an id, both of which the receiver has once it has read the records. We had turned this down, since the signatures could
then be checked only on the dossier's thread, where keystrokes wait. But reading a pack can already be interrupted, and so can checking, between
batches of 128. The time of a catch-up is the same, as the two steps came one after the other anyway.

- Only a lean pack has them, so the cure for a wrong one exists already: the pack comes again in full. Blocks, bundles and parcels are unchanged.
- A pack has at most 512, which is ten milliseconds. They count towards what may wait as an orphan, since each try checks them again.
- A live edit keeps its full witness, and a first copy its own, so those are still checked on another thread.
- A permission operation always has a full witness, so nothing unsigned reaches the ledger.

## Receipts

After a pack, its receiver named the end of each branch that had grown: the very names that the sender's tips had just given. It now sends a bit for each.

## What is left

Signatures, text, salts and the handshake cannot shrink, and come to about 35 kB. Reaching 60 needs all of these at once, by reckoning, and none is built:

| Idea | Saves | Why not |
|---|---|---|
| Give only the length of a log that the other side is ahead in, with one digest over all their ids | 6 kB | The caller's tips would have to wait for the preview, and a fork that lengths hide would cost another round trip. |
| Leave out the names of tips that are about to be sent | 5 kB | They are how a peer with six partners knows not to fetch the same work twice. |
| Records in columns | 3 kB | A second encoding of every kind of edit. A higher level of zstd gains only 0.4 kB, and LZMA no more. |
| Fewer acknowledgements | 2 kB | Losses would be found later. |

A third of the signatures are those that a revocation pins. The receiver once had them, but may have let them go, and a wrong guess costs a whole epoch.

## Compression bombs

A frame must have a byte for every 1,024 units of its pack's work. We tried the earlier 256 again. Prose never notices, but
the test that copies 400,000 identical keystrokes at 3 bytes a millisecond then needs 21 s and fails, and a run of one letter is also just what a bomb is made of.
So it stays. What bounds a bomb in practice is its sender's share of time, which is measured and not estimated.
