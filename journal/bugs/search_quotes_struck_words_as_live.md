# Search quotes struck words as live

**Found by** an independent test of the clients.

**How it shows.** The "not" of "shall not repair" is struck out. Search quotes it as live, from a document and from a Word exhibit.

**Cause.** tideline editor/search.rs `Hit` has no struck parts, and web/src/exhibits/parser.ts reads no w:strike.

**Open.** The story `wrong/search_quotes_struck_words_as_live` shows it.
