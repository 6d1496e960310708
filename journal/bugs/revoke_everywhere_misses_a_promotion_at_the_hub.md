# `revoke --everywhere` missed a promotion at the hub

**How it showed.** An independent test of the core, in `access/revoke_everywhere_misses_a_promotion_at_the_hub`. Ben's promotion and Mal's grant both waited at a hub, and that dossier was passed over.

**Cause.** The hubs were asked only where the copy already showed the user as an admin.

**Fix.** They are asked wherever the user is a member. Their silence is still an error only for an admin.

**Cost.** A dead hub of any dossier delays the command by up to 8 s.

**Test.** The story.
