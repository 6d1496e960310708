# `revoke --everywhere` waited for a hub, and said nothing of it

**How it showed.** An independent test of the fixes to access, in `stops/revoke_everywhere_waits_for_the_hub_of_anothers_dossier`. It took eight seconds, and named neither hub nor dossier.

**Cause.** It looks for the user's own promotion at every dossier's hubs, and dropped a failed visit where the user was no admin.

**Fix.** The preview names each such dossier in a caution.

**Cost.** The wait stays. Without it, a dossier whose promotion is at a hub is passed over, and the removed person reads on.

**Test.** That story.
