# Restoring stranded work revives a deleted draft

**Found by** an independent test of the operator's tools.

**How it shows.** Ann drafts a lease, deletes it, and writes another of that name. The block of an earlier comma is then spoilt. `restore --all` gives her one live lease that has both texts, the discarded rent first. Neither it nor `excluded` says that she had deleted anything, though that block is intact.

**Cause.** core pack/stranded.rs, `Sheet::apply`, passes over `Setting::DocumentDeleted`, and tideline content/recovery.rs, `Recovery::plan`, joins documents by name.

**Fix.** Each document that was made in stranded blocks is restored by itself. One that was deleted there, by its author or a present editor, is listed as "NAME (deleted)", and restored as a deleted document, which the editor can bring back.

**Cost.** None.

**Test.** The story `wrong/restoring_stranded_work_revives_a_deleted_draft`.
