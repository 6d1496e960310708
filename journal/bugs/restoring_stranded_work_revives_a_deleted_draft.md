# Restoring stranded work revives a deleted draft

**Found by** an independent test of the operator's tools.

**How it shows.** Ann drafts a lease, deletes it, and writes another of that name. The block of an earlier comma is then spoilt. `restore --all` gives her one live lease that has both texts, the discarded rent first. Neither it nor `excluded` says that she had deleted anything, though that block is intact.

**Cause.** core pack/stranded.rs, `Sheet::apply`, passes over `Setting::DocumentDeleted`, and tideline content/recovery.rs, `Recovery::plan`, joins documents by name.

**Open.** The story `wrong/restoring_stranded_work_revives_a_deleted_draft` is expected to fail.
