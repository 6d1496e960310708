# Grants restart an upload to the hub

**Found by** an independent test of the latest fixes.

**How it shows.** Ann is leaving an import at the hub, which takes 14 s on her line. She admits someone every ten seconds, and after 55 s none of it is there.

**Cause.** tideline-node mail/visiting.rs, `ask_unless_overtaken`, drops a long request for any change of permissions, and it begins again from its first byte.

**Fix.** Only a change of permissions that is no grant overtakes a request.

**Test.** The story `stops/grants_restart_an_upload_to_the_hub`, which failed before.
