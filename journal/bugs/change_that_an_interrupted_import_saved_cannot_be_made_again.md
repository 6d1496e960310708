# A change that an interrupted import saved cannot be made again (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Ann's import of a new clause was killed once it was saved, and she ran it again. She took the clause out, imported, put it back and imported. That said "Saved 0 documents; 1 needed no change". A plain `export` then overwrote her file, so the clause was nowhere but in *History*.

**Cause.** The interrupted import's `Attempt` stays in the home, since `add_import` (`round_trips.rs`) clears only the attempt whose edits it has just signed, and the repeat signs none. A later request with the same basis and text has the same hash, and `repeats::after` takes the deleted clause for one that the file holds already. The folder records the file as imported, so `export` may replace it.

**Fix.** An import that succeeds ends every attempt at its files, whichever of them signed the edits.

**Cost.** None.

**Test.** The story `lost/change_that_an_interrupted_import_saved_cannot_be_made_again` is expected to fail.
