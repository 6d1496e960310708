# An import saved another text than it was given

**How it showed.** "See clause 4.\n5 pounds are due." was imported over "See clause 4.", and half the time read "See clause 4.5 pounds are due.\n". Restoring a version did the same.

**Who found it.** A tester of the clients.

**Cause.** The comparison gave two insertions at one position. Both hung from the same anchor, where siblings go by their ids.

**Fix.** `Author::revise`, through which imports, restored versions, mended rows and the editor's saves all pass, joins replacements that begin at one anchor.

**Cost.** None.

**Tests.** `two_insertions_at_one_place_keep_their_order` and `any_text_is_imported_over_any_other_as_it_is` in the API's `content/documents/tests.rs`.

**A tester's attack.** The nine texts of the first script and 1,397 random imports and restores were read back. All were as given, so it held.
