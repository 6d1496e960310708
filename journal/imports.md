# Imports

Two defects had one cause. `import` replaced everything between a file's first difference and its last, deletion first. So a colleague's
note in an untouched line moved 500 characters, and a peer that received only the start of a large import had lost the old text
without gaining the new, and could not tell.

## Finding what changed

Lines are compared first, then the sentences of the lines that differ, and then their words, with Myers' algorithm from `imara-diff`.

| Option | Why not, or why |
|---|---|
| Lines alone | A paragraph of a contract is one line. Changing a word would rewrite it, and displace every note in it. |
| Characters | "400" to "900" keeps the noughts, so two people's changes to one figure merge digit by digit |
| Words, keeping every match | A rewritten passage matches at its spaces, and is shredded into hundreds of edits |
| Words, keeping a match of 40 bytes, or one as long as the shorter change beside it | It retyped short words, and so [undid a colleague's deletion](bugs/import_undoes_a_deletion.md). The figures below are from then. |
| **Words, keeping every match but a single space** | "shall … 400" to "may … 900" is two changes, and a rewritten sentence is cut only at the words that it keeps |

A second import of a 2.5 MB transcript, in one run each. The old program was a release build and the new one was not, so the times
overstate the cost.

| The revision | Before | Now |
|---|---|---|
| A word added to 1% of the lines | 2,491 kB, 0.3 s | 4 kB, 0.4 s |
| Every line's first word changed | 2,531 kB, 0.3 s | 750 kB, 0.7 s |
| All the lines joined into one | 2,501 kB, 0.2 s | 573 kB, 0.8 s |
| Unrelated text | 2,501 kB, 0.3 s | 2,507 kB, **4.4 s** |

Unrelated text is the price: the search is longest when there is nothing to find. It is done 256 KiB at a time, so it stays linear, and
on a copy, so no save waits for it. That division has a cost of its own. Where over 256 KiB of consecutive lines all differ, words near
a boundary may be rewritten needlessly.

## What the later fixes cost

Importing a 2.5 MB file of which a tenth is new took 0.7 s at `27b17ac`, and 1.1 to 2.4 s at `517c5e06`, over 50 such imports. Both were release builds, on a busy
machine. The time goes to examining the changed sentences, and it levels off.

## A change that has arrived in part

| Option | Why not, or why |
|---|---|
| Hold a change back until all of it is here | What counts would depend on more than the rule, and a revocation may keep exactly half |
| Have the sender say that more is coming | Only its partner learns, and a restart or a bundle forgets |
| A new kind of edit that opens and closes a change | It needs its own index, and its own way for a colleague to end the warning |
| **A setting for each author, naming the document that their change has reached** | Settings are already indexed, excluded and replaced. Every reader of the same operations says the same. |

A change of up to 64 KiB and 1,024 edits has one signature and fits one pack, so it cannot be divided, and carries no setting. In a larger
one the insertions come first. A part then shows some text twice, which a reader can see, instead of lacking some, which they cannot.

My first thought was a setting for each document. An import of 5,000 files would then have left 5,000 subjects for every `status` to read.
