# A struck key was let in, or moved along

**Found by** reading, as a lead of an earlier test.

**How it showed.** A laptop had heard that a key was lost. `grant` gave that key a seat in another dossier at a plain yes, or promoted it. `move` carried it into the new dossier.

**Cause.** Only the admission of a card asked about strikes. The guard on letting a key back in read only the dossier's own ledger.

**Fix.** A strike is one more cause in that guard, so `grant`, `replace-key` and `approve` all say so, and need the key named. A move leaves struck keys behind, and lists them.

**Cost.** None. For a bare key the offices are not asked afresh, as they are for a card.

**Test.** The story `access/struck_key_is_let_in_or_moved_along`.
