# A move from a restored home serves the removed

**How it showed.** A restored home that had heard nobody moved its dossier. Someone whose removal it had forgotten joined the new one by a ticket, and got the text that the old one withheld.

**Who found it.** An independent test of the operator's tools.

**Cause.** `move` does not ask whether the old dossier must still listen, and the new dossier does not inherit that.

**Fix.** None yet.

**Test.** The story `access/move_from_a_restored_home_serves_the_removed`.
