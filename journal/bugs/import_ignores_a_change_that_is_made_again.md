# An import ignores a change that is made again

**Found by** an independent test of the clients.

**How it shows.** Ann imports a word that Ben then deletes. She deletes it in her file too, and imports. When she writes it again, the import succeeds and saves nothing.

**Cause.** An import that signs nothing leaves the folder's version as it was, so the folder's own earlier import passes for a later text.

**Fix.** An import is later than the folder only if it has an edit that the folder lacks.

**Cost.** None.

**Test.** `a_change_that_was_withdrawn_after_a_colleague_undid_it_can_be_made_again`. The story `lost/import_ignores_a_change_that_is_made_again`.
