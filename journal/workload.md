# Making up two million keystrokes, and what they showed about the core

## The problem

Scripts and benchmarks need histories of two million signed operations by 300 authors, each acting on
what they alone have seen, from a fresh seed every time. Three hundred replicas would take 30 GB, and a
signature for each keystroke half a minute.

## One graph, many views

The lab's `World` is one `Dossier` that holds everything. A person is a key and a `Cut`. A view is signed
only when a real peer is to hold it, and then only at its tips.

The hard part is where an author types, since a position means something only in their own text.
These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Draw in the world's text, and step to the nearest character that the author holds | When authors never pool, that is about 300 steps a run. |
| Ask the core for the author's text at every pooling | A walk of the whole text, 2,000 times over. |
| Draw in a text that is renewed only now and then | Busy regions then get several insertions in one gap. They become siblings, which honest editors do not make, and which cost memory that would be blamed on the core. |
| A shared sheet of text, and a piece table over it for each author | Chosen. |

While the authors hold everything, the sheet is the core's own counted tree, and is always current. That
takes a commit at each pooling, and a commit took a signature from everyone who had written, so the core
gained `Draft::defer_proofs`. When the authors hold less, the sheet is a list that is renewed each time the
world grows by a sixteenth. Links are exact either way, which a test checks against the graph's own walk.

Two million operations take 1.1 s in runs of 20, and 7 to 9 s in runs of one, of which half is the core.

The prose comes from a small grammar. The first compressed 3.02 to 1 under zstd, a little better than the
three to one that we allow ourselves. More nouns barely helped (3.01); odder names did.

## What the core's benchmarks found

One core of a busy, virtual machine; 2 million operations by 300 authors; signatures aside.

| | First | After | Target |
|---|---|---|---|
| Apply, runs of 20 | 0.67 s, 106 MB | the same | 3 s, 250 MB |
| Apply, runs of one | 5.2 s, 249 MB (6.9 s at worst) | **3.8 s**, 250 MB (4.2 s at worst) | 3 s, 250 MB |
| Load from disk, runs of 20 | 0.27 s | 0.24 s | |
| Load from disk, runs of one | 4.8 s | 2.9 s | |
| Excluding 50,000, worst of four kinds, runs of 20 | 12 ms (48 ms at worst) | 13 ms | 50 ms |
| The same, runs of one | 50 ms (71 ms at worst) | 39 ms | 50 ms |
| Four times as much to exclude | 4.5 times (5.4 at worst) | 4.4 times | 5 times |
| 3,000 revocations and re-grants, together | 0.18 s | 0.17 s | 1 s |
| The same, one at a time | 1.38 s | **1.07 s** (1.3 s at worst) | 1 s |
| Hostile shapes, four times the size | 3.5 to 4.5 times | | n log n |

When every keystroke is at a new place, hashing is a twentieth of the time. The rest is waiting on memory.

- A quarter went to the binary search that finds an operation from its place in a log. A bitmap with
  running counts now answers in one step.
- The text now reads the leaves for the next 64 edits before it touches any, so that those waits overlap.
  That cut the time in the tree by about two fifths.
- What is left is four reads for each link, each of which needs the last: the branch's run, the run itself,
  the character's run, the id. Overlapping those means decoding records ahead of the graph, which the pack
  format does not allow. That target is missed for runs of one.

One at a time, each permission operation sweeps the whole ledger. Asking whether a seat is open tried the
oldest revocation first, which is quadratic in how often one person was removed; the newest nearly always
answers.

Wrong guess: `memcmp` was high in that profile, so keys were given a comparison that tries their first eight
bytes first. It gained nothing that could be measured, and was taken out.

Signatures dwarf all this. A revocation carries the signature of every tip in its past, about 300, so
checking 1,500 revocations one at a time takes 9 s.
