# A copied home leaves no first copy at a hub that nobody has used yet

**How it showed.** Ann founds a dossier with a hub and invites two people. Before she syncs, her home is copied to a new disk. She then leaves nothing at the hub until they
have posted there, and they cannot join until she has. Before an unused hub was doubted, they joined.
An independent test of the fixes found it.

**Cause.** In tideline-mailbox testimony.rs, `conclude` takes an unused mailbox for a lost disk, though nobody else has ever held the dossier.

**Fix.** An unused hub is doubted only if the list of hubs has changed since the backup.

**Cost.** A hub that the backup listed, and that nobody has used, counts as heard.

**Test.** The story `stops/copied_home_leaves_no_first_copy_at_an_unused_hub`.
