# Search quotes struck words as live

**Found by** an independent test of the clients.

**How it showed.** The "not" of "shall not repair" is struck out. Search quotes it as live, from a document and from a Word exhibit.

**Cause.** tideline editor/search.rs `Hit` has no struck parts, and web/src/exhibits/parser.ts reads no w:strike.

**Fix.** A hit has its struck parts, from the code that Compare uses. In a Word file, each struck letter is given a combining stroke, which folding passes over.

**Test.** The story `wrong/search_quotes_struck_words_as_live`, which failed before.
