# A laptop that was restored from a bundle lacks one mark (open)

**Found by** the outside check of promises, on `d1202420`, with the profile `paperwork`, seed 913721 and power cuts. Of its 65 runs, one other had a breach, which was the check's own: it does not excuse stranded work that `accept-loss` has given up.

**How it showed.** Nine laptops had one digest and one text. Eight listed twelve marks. The ninth, which had been restored from a bundle, lacked the mark of a moved passage.

**Cause.** Not traced. Six more runs of that profile with power cuts, one with the same seed, were clean on each of `146b7e65` and `7c5f51d2`. So it is not known whether the changes for speed brought it.

**Test.** None.
