# A barred reader's backups went stale in silence

**Found by** an independent test of the operator's tools.

**How it showed.** The always-on reader followed a move, and was then removed from the old dossier. That barred it in the new one. Its nightly backups passed for whole, without the new work.

**Cause.** tideline `history/bundle.rs`, `Extent::of`, asked only the roster whether the bundle's maker was out.

**Fix.** It asks the bars too, of every kind, and such a bundle says that it holds the history only until its maker was removed.

**Cost.** None.

**Test.** The story `wrong/backups_of_a_barred_reader_go_stale_in_silence`, which failed before.
