# `revoke --everywhere` waits for the hub of a dossier that the user does not administer

**How it showed.** Ben administers one dossier, and is an editor of another, whose hub is down. He removes Mal everywhere. Nothing is signed for eight seconds, and the
command then says nothing of that hub or dossier. Before it looked for promotions at hubs, it took a tenth of a second.
An independent test of the fixes found it.

**Cause.** In tideline permissions/dismissal.rs, every removal waits for `catch_up` of every dossier, and `require_all_news` drops a failed visit where the user is no admin.

**Not fixed.** The story is `stops/revoke_everywhere_waits_for_the_hub_of_anothers_dossier`.
