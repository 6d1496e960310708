# Two peers showed one digest for different states

**How it showed.** The story `wrong/digest_omits_shared_state`: the digests were equal while only one peer listed a hub, had a named version or
knew of a move.

**Cause.** The digest was put together from what is listed on screen, and four kinds of setting were forgotten.

**Fix.** It also covers every other setting in force, by an exhaustive match, so that a new kind must be decided on.

**Cost.** A dossier with a hub, a named version, a move or an unfinished change has another digest than before. Others keep theirs.

**Test.** `the_digest_covers_hubs_versions_moves_and_unfinished_changes`. Only the story was seen to fail before the fix.

**Attack.** A second engineer found that deleted documents, which are listed and can be brought back, were left out too. They are now covered, which changes the digest of a dossier that has any: `the_digest_covers_documents_that_are_deleted`, which was not run without the fix. Marks and excluded work are still not in it.
