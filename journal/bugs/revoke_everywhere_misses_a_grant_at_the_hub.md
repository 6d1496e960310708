# `--everywhere` missed a grant that waited at a hub

**Who found it.** An independent test of removals.

**How it showed.** Ann removed Mal everywhere. Her next sync brought Ben's grant, and Mal read her new text.

**Cause.** Membership was tested before anyone was asked for news, and no hub was ever asked.

**Fix.** Members at hand are asked first. Before a dossier that the user administers is passed over, its hubs are visited. If that fails, the other removals are signed and the command fails, naming the dossier.

**Cost.** The preview waits up to eight seconds for a dead hub. Offline, the command exits with an error if any such dossier has a hub.

**Test.** The story `access/revoke_everywhere_misses_a_grant_at_the_hub`.
