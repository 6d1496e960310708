# A restored home serves a moved dossier before it has heard the old one

**How it showed.** Cy's removal of Mal misses Ann's move, and Ann hears of it at the hub. She restores a backup from after the move, writes, and syncs the new dossier.
That mailbox alone ends her listening, and Mal gets her text, though the same sound hub holds his removal.
An independent test of the fixes found it.

**Cause.** In tideline-node dossier/origin.rs, `may_lack_removal` makes the new dossier wait for the old one's listening only if the move came after the restoring.

**Fix.** While an earlier dossier's copy is listening, its mailboxes are among those that the gate hears before anything of the new one is sent (`routes_to_hear`).
Waiting for the old dossier's listening to end was the other way, but nobody may ever sync that one again.

**Cost.** One more mailbox is read, or a dead hub is waited for, for 1.5 s.

**Test.** The story `access/restored_home_serves_a_moved_dossier_before_it_hears_the_old`.
