# Both copies of a steward's settings were lost unreported

**Found by** a review of the home's records.

**How it showed.** Ann's disk spoilt or lost both copies. She was then no steward, and nothing said so. Under a running peer, her next change of one setting wiped the others. It was the same for strikes, an office's staff, her card and her sources.

**Cause.** `Kept` read a damaged record as an empty one, and read the disk afresh for each change.

**Fix.** A running peer changes what it has in memory, and so puts the record back. Otherwise the loss is damage: `status` and the Sync screen name it and say what to give again, until `accept-loss`. An empty record says that the fact was once written, so a vanished one is missed too. Another keeps the notice once the fact is written again.

**Cost.** Two more syncs at a fact's first write. Nothing can work the lost value out again, and a fact that vanishes with that empty record still goes unreported.

**Test.** The story of this name. It failed before.
