# A home that was once copied keeps its work back in a new dossier

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it shows.** Ben's home was once copied to a new laptop. Later Ann founds a dossier, invites him and closes her lid, so her ticket brings his copy from Cy.
`join` says only that the copy is complete, but nothing that Ben writes reaches Cy, to whom he is connected. A first copy from a bundle does the same.
With CONTROL=1 his home was never copied.
The program from before those fixes does not do this.

**Cause.** store anchor.rs writes `first-folder` only once, so `is_copy` holds for ever, and sync rollback.rs `complete_from_source` takes every first copy for a restored one.

**Open.** The story is `stops/once_copied_home_waits_in_a_new_dossier`.
