# An honest member uses up her day's room at a hub (open)

**Found by** an independent check of [the seventh run of 40,000](../where-the-time-goes.md).

**How it showed.** In one dossier of two million operations, someone who had typed nine keys ended with "you have left as much there as it takes from one person in a day". Twelve colleagues ended with "the visit was interrupted".
All had the same digest, by syncing with each other. The fifth run, of the build before, ended with 21 interrupted visits in one full dossier, and nobody over the quota. The sixth had neither.

**Cause.** Not traced. Her visits had been interrupted since the split, so she may have volunteered to leave the whole history, and begun again each time.

**Test.** None.
