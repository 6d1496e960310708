# Packs: one limit, which passing operations on cannot break

## The problem

An editor sent one pack just under 12 MiB. The victim took it, and encoded it afresh to just over. She could then send
it to nobody, and on a restart her loader dropped that block in silence, with her later edit and her revocation behind
it. A second limit, on estimated weight, had been meant to prevent exactly this, and its comment said so. But weight
left out lanes and signatures, and a set of links that many edits shared was weighed with whichever came first.

Two more defects had the same root, that nothing tied what a pack costs to what it says. A frame of 174 kB with no
signature stopped saves for 49 s, because each name was sought among all the keys that began alike. And 6 MB took
1.7 GB, because each fork copied its parent's claims.

## Options

| Limit on a pack | Why not |
|---|---|
| Bytes | A relay needs more than the attacker did. This was the defect. |
| Size alone | Size must be about the same for every keystroke, since each stores an id. But a keystroke in a new place takes ten times as long as one in a run: 48 ns for each byte of size, against 4.7. Twenty milliseconds would be 0.4 MB, and a first copy 230 packs, each with up to 300 signatures. Reckoned, not built. |
| An author must sign every so often, as part of being well formed | Compaction drops signatures, and others' operations lie between an author's own. It would not bound a pack. |
| **Work: by record, branch and operation** | Chosen. It differs between replicas, but only ever falls as operations are passed on. |

So there are two measures. **Size** depends on the operation alone, and is what an author is charged. **Work** cuts packs
and blocks, and bounds their bytes. One function cuts a draft into blocks when it is sealed, so a batch holds the
signatures of its blocks and making them cannot fail. A sender walks what the peer lacks and stops at the last place
where every branch ends in a signature, which also gives smaller packs on request.

## Measured

`tideline-lab bench packs`: the fullest packs of each kind, on the standard dossier. Processor time to stage, encode and
commit one, on a machine that was busy with other work.

| Kind | First weights, ms | Now, ms | Disk for each byte of size |
|---|---|---|---|
| Typing in runs | 23 | 23 | 0.71 |
| The same, on a hundredth fork | 94 | 36 | 0.71 |
| Each keystroke in a new place | 21 | 17 | 1.30 |
| Erasures in random places | 53 | 26 | 0.90 |
| A fork for each keystroke | 17 | 15 | 6.9 |
| Pastes | 19 | 21 | 0.95 |
| Deletions of 1,024 ranges | 34 | 27 | 0.30 |
| Grants | 31 | 17 | 0.36 |
| Documents, settings, links | 3 to 9 | 3 to 8 | 0.16 to 0.36 |

A fork's disk is not in its size, and admission charges for it separately. Scattered keystrokes first took 1.36, which is
65 MiB for a room of 48. Folding three bytes of each run into its tag in the snapshot made that 62. Characters of four
bytes would make it about 68.

The price is in the first copy: 4.6 MB on the wire, up from 3.5, and 270 ms of verifying, up from 190. Half of that came
from charging each erasure as if it lay in a random place. An erasure beside the last could be charged a fifth as much,
if "beside" were defined by ids and not by one replica's runs. That is not built.

## Wrong turns

- **Indexing forks in a tree.** Bounded look-ups need every operation on a ninth or later branch to be indexed. A tree
  added up to 700 ns for each, nearly all of it waiting on memory. I blamed comparing keys as bytes, and making them integers
  changed nothing. Sorted lists that merge add 130 ns.
- **Indexing only the start of each fork**, as before, leaves a scan of all long forks for every name in an unsigned pack.
- **A cap on a pack is not proof before work.** A full pack of one letter compresses to 200 bytes, which still bought
  20 ms. A frame must now have a byte for every 256 units ([later 1,024](slowest.md#padding)), and 64 for each signature, since false signatures compress
  too. A full pack of prose is far longer than that already. Two tests of slow links had relied on such text being free.
- **Orphans multiplied it again.** Sixteen held packs, each read nearly to its end, were tried anew for every keystroke
  that arrived. A stream's orphans now hold one pack's work in all, and each is tried sixteen times.
- **Silence hid a flaw in a test.** Once "cannot prove" was an error, the judge turned out to ask for packs that ended
  at unsigned operations, and had been carrying on without them.

## What remains

A former member's readable past is packed with the signatures that its revocation pinned. If that past leaves an author's
branch by a fork whose root has no signature here, and more than a pack's work arrived between the two, the fork
is sent first. If the fork itself builds on more than a pack of that work, nothing here proves its root, and the rest is withheld.
The revoker can still serve it. Members are not affected.
