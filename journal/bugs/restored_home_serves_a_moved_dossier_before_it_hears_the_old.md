# A restored home serves a moved dossier before it has heard the old one

**How it showed.** Cy's removal of Mal misses Ann's move, and Ann hears of it at the hub. She restores a backup from after the move, writes, and syncs the new dossier.
That mailbox alone ends her listening, and Mal gets her text, though the same sound hub holds his removal.
An independent test of the fixes found it.

**Cause.** In tideline-node dossier/origin.rs, `may_lack_removal` makes the new dossier wait for the old one's listening only if the move came after the restoring.

**Not fixed.** The story is `access/restored_home_serves_a_moved_dossier_before_it_hears_the_old`.
