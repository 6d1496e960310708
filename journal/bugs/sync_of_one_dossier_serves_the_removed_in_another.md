# A sync of one dossier served the removed in another

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** `sync e` gave the new text of dossier d to someone whose removal from d was at the same hub.

**Cause.** The command showed itself to the members of every dossier, and read the mailbox of only one.

**Fix.** Each dossier has its own clearance, for which [the gate](../gate.md) reads its mailbox if the alarms call for that.

**Cost.** A command may load a dossier that it did not name, if a member of that one calls.

**Test.** The story `access/sync_of_one_dossier_serves_the_removed_in_another`.
