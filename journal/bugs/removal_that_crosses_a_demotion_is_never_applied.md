# A removal that crosses a demotion is never applied on its subject's laptop

**How it showed.** A tester attacked [repeating_a_removal_known_by_notice](repeating_a_removal_known_by_notice.md). Cat demoted Eve while Ann, offline, typed and removed her. Eve was sent nothing new, and `sync` and `members` said that she was removed.
But `status` went on calling her an editor, and saved her edits with a warning.

**Cause.** That fix made it. The history does not show whether Ann had word of Cat's revocation when she typed, so her text is withheld, and Eve cannot apply a removal that follows it.

**Fix.** Nothing that is sent changes, so she still cannot apply it, as with any removal that follows text which she may not read. But `status` says "removed (announced)", and whatever would write is refused (`permissions/writing_anyway.rs`).

A contestably removed senior can plant such word on an honest admin, so there is a way on: `write-anyway`, which the editor's button of that name also calls. It records which revocations she chose to write in spite of, and lapses with them.
A flag on each command was the other way. It would have needed a parameter on some twenty routes, and his victim would have had to repeat it for days.
The editor's saves are never refused for this, since typing that a page has kept may be older than the word. Nor are contests and votes.

A revocation could instead name those that its author knew by notice. That changes the format, and leaves every other removal that can only be announced as it was.

**Test.** `permissions::someone_whose_removal_crosses_her_demotion_is_told_and_saves_nothing_until_she_is_back`, and `hostile::lost_notices::what_its_victim_writes_anyway_counts_once_it_has_fallen`.
