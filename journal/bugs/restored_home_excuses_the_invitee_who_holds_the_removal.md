# A restored home serves the removed if its other colleague joined after the backup

**How it showed.** Ann invites Ben, and her home is backed up before he joins. She then removes Mal, and Ben hears of it. Once she restores the backup, Mal's ordinary
`sync` alone ends her listening, and he reads what she has written since. Before invitees were excused, she waited for Ben.
An independent test of the fixes found it.

**Cause.** In tideline-sync listening.rs, `excuse_absentees` judges by the backup whether an invitee ever joined, and so leaves the removed as the only witness.

**Fix.** The excusing was undone.

**Cost.** A restored home again [waits for someone who never joined](restored_home_waits_for_someone_who_never_joined.md).

**Test.** The story `access/restored_home_excuses_the_invitee_who_holds_the_removal`.
