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

## Compression bombs

A frame must have a byte for every 1,024 units of its pack's work. We tried the earlier 256 again. Prose never notices, but
the test that copies 400,000 identical keystrokes at 3 bytes a millisecond then needs 21 s and fails, and a run of one letter is also just what a bomb is made of.
So it stays. What bounds a bomb in practice is its sender's share of time, which is measured and not estimated.
