# Abridged tips, columns, and no second copy of a removal

## The problem

The standard catch-up took 142 to 160 kB on the line against a target of 50, and a whole laptop's 24 dossiers took 1.8 MB in packs, tips and bare copies, against 1.2 for everything.
We logged every frame. The table is of two replicas in one process, on the case of `make compare-rivals` with seed 1, so it has no handshake and no headers.

| Frames, kB | Before | Now | By |
|---|---|---|---|
| A bare copy of the removal | 52.7 | 0.3 | Leaving it to the catch-up |
| Tips, and their answers | 13.6 | 4.1 | Abridging them |
| Packs | 55.7 | 49.3 | Columns |
| The rest | 1.2 | 1.2 | |
| **In all** | **123.3** | **54.9** | |

On the office link a first meeting went from 142 kB to 74. The whole laptop now receives 1.0 to 1.1 MB, with headers.
The changes touch different frames, so each gains that by itself. A fourth shows only after an earlier removal: 41 kB of notices, [below](#the-whole-ledger-again).

## The bare copy

A removal pins the signature of every tip that its author had seen, at 160 bytes each in a pack that must stand alone. It now waits if it is a colleague's, has over 32 links, and was here when tips were compared.

| Option | Why not |
|---|---|
| Never send one in a catch-up | A short one costs nothing, and the author's own may be on no other disk |
| Make it lean | It is passed on, to people whose tips differ |
| Send the notice with it, later | The notice is what stops a leak |

**What it costs:** if the connection breaks between the notice and the pack, and both the author's disk and the sender's are then lost, the notice is stranded and an admin must repeat it. Before, it waited for its past.

## Tips

| Option | Bytes a log | Why not, or why |
|---|---|---|
| Names | 27 | |
| Lengths, with digests of their ids | 4.5 | A digest can be checked only by whoever holds all its tips. In the standard case each side is ahead in a third of the logs, so hardly any could be. A hidden fork would waste the catch-up and a round trip, and nothing could be pulled or awaited by name. Not built. |
| Short ids under a fresh salt | 8 | Names from two partners could not be compared, and a record of awaited work would need the salt. Not built. |
| **Two bytes of each id, and a digest of what was found** | 6.9 | A fork shows at once, as before. Whoever made the tips can always check the digest, since they hold them all. |

An abridged name is a `Name` whose id ends in zeros, so offers, pulls and the record of awaited work took it almost unchanged. We first checked only the answer to tips. But a laptop that lacks
both of two look-alike forks would get one from its first partner and confirm the other to its second, so receipts are checked too.

**What it costs:** awaited work is known by two bytes of its id, unless it is the colleague's own or a permission operation. After a catch-up has broken off, another fork by the same author passes for it once in 65,536, or whenever
that author has made the two look alike. The next sync with that colleague brings it.

On the whole laptop, tips fell from 450 kB to about 113. **A Hello that holds colleagues' unasked tips was not built.** One exchange for each dossier would still take about 65 kB, and 38 exchanges take place, so it could save at most 50.

## The whole ledger again

Later trials of `catch-up` took 38 kB more than the first. A partner who lacks the tip of an admin's log confirms none of it, so the preface to its pack had an earlier removal with its entire past: every grant.
Tips now name the operations 1, 4, 16 … before the tip of each long log of permissions, for about 130 bytes. With a history of 400,000, those trials went from 117 kB to 74. Waiting for the answer to one's own tips would have cost a round trip.

## Columns

Sizes are of the two packs' records, each column under zstd, from a script. In rows they took about 20.5 kB.

| Coding of links | kB |
|---|---|
| Columns; each distance as its count of bits, with the rest raw | 17.8 |
| And a repeat of one of the lane's last 8, or 32, places | 16.9, 16.8 |
| And a distance from the nearest of the last 1, or 4 | 16.6, 16.7 |
| That last, with one byte for a lane | 16.1 |
| That, with all links in one pair of columns | 16.2 |

We took repeats of 16, and a byte for a lane. Distances from near places gain too little for their code. A short witness is now a link, which saves five of its bytes. Level 3 of zstd saves 0.45 kB of the text, and level 19 only 0.3 more.

Rows cannot be parsed without the graph, since only it says whether a character has an offset. So columns are written by the pack's writer, and not by the compressor. They decode to rows with no graph, on a network thread,
and there is still one reader of records.

## What stands in the way

Of the 49.3 kB of packs, 18.6 are signatures, 8.3 text and about 4.5 the starts of lanes. The handshake, the preview, headers and acknowledgements add about 15 to 20 on the line. **50 kB needs a third of the signatures gone**, and that many are
what the revocation pins: the receiver once had them, and may have let them go.

**One signature for each author was not built.** The whole laptop's 39 packs had 3,620 signatures for about 2,900 authors, so it would save 55 kB of signatures, and some 30 of lanes. But a receiver can store and pass on work only between
seams, where every branch ends in a signature, and those are at most one pack's work apart. Without the signatures in between it could make no block. That takes a larger block, which is a change to the stored log.
