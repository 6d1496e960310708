# `revoke --everywhere` misses a dossier where the user's promotion waits at the hub

**How it showed.** Ben's promotion and Mal's grant both waited at a sound hub. Ben removed Mal everywhere. The command succeeded without naming that dossier, and Mal read on.
An independent test of the core found it.

**Cause.** `catch_up` in `permissions/dismissal.rs` asks the hubs only where the stale copy already shows the user as an admin.

**Not fixed.** The story is `access/revoke_everywhere_misses_a_promotion_at_the_hub`.
