# A move from a copied home is called left at the hub, though nothing is left

**How it showed.** Ann's home is copied to a new disk, and she moves a dossier that has a sound hub. Each `sync` says that her work is left there, but nothing is, and Ben
cannot join. Only a sync of the old dossier, by its id, would end that. Before such a move was held, he joined.
Since reports about hubs were mended, `sync` says instead that the dossier has no other member, which is false too.
An independent test of the fixes found it.

**Cause.** In tideline-node dossier/origin.rs, the hold bars every member of the new dossier, and the barred are not counted among those who cannot collect.

**Not fixed.** The story is `wrong/move_from_a_copied_home_is_called_left_at_the_hub`.
