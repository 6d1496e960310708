# After a crash, `sync` ignored the hub

**Found by** an independent check of the promises, on a peer that had just started.

**How it showed.** `sync ID --with KEY` failed, and advised listing a hub, though the colleague was at the listed one. A second try worked.

**Cause.** A dossier that was not closed properly must be loaded to say which hubs it has. The dial began meanwhile, and decided once, at its start, whether to look at hubs.

**Fix.** A sync loads such a dossier before it dials. Every dial now also turns to a hub at which its peer appears while it is under way.

**Cost.** After a crash, the first sync's handshake no longer overlaps the load.

**Test.** `a_dial_goes_through_a_hub_that_is_set_only_after_it_has_begun` in the hub's `direct.rs`, and the story of this name.
