# A move from a restored home served the removed

**How it showed.** An independent test of the operator's tools, in `access/move_from_a_restored_home_serves_the_removed`. The new dossier served someone whose removal the backup lacked.

**Cause.** A move did not ask whether the old dossier must still listen, and the new one never has to.

**Fix.** Such a move is refused, unless `--only` names each who is to come along.

**Cost.** She must sync first, or name them.

**Test.** The story.
