# Search quotes a clause without its inserted "not"

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it showed.** A Word paragraph has a tracked "not", and further on a tracked deletion. Search quotes "The guarantor is liable", with no sign that this is a former wording.
With CONTROL=1 nothing is deleted.
The program from before those fixes does not do this.

**Cause.** web/src/exhibits/word-text.ts `readWord` reads such a paragraph again without its insertions, and only the deleted letters are marked.

**Fix.** Of the former reading, only the words with struck letters are listed.

**Test.** The story `wrong/search_quotes_a_clause_without_its_inserted_not`, which failed before.
