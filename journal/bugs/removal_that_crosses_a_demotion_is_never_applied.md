# A removal that crosses a demotion is never applied on its subject's laptop (open)

**How it showed.** A tester attacked [repeating_a_removal_known_by_notice](repeating_a_removal_known_by_notice.md). Cat demoted Eve while Ann, offline, typed and removed her. Eve was sent nothing new, and `sync` and `members` said that she was removed.
But `status` went on calling her an editor, and saved her edits with a warning.

**Cause.** That fix made it. The history does not show whether Ann had word of Cat's revocation when she typed, so her text is withheld, and Eve cannot apply a removal that follows it.

**Fix.** None was tried, for want of time to attack one. A revocation could name those that its author knew by notice, which changes the format. The earlier fix stays, since without it a removed person reads new text.

**Test.** The story `wrong/removal_that_crosses_a_demotion_is_never_applied`, which is expected to fail. The audit's *told* [excuses this case](../changed-tests.md).
