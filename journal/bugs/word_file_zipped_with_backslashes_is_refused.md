# A Word file zipped with backslashes was refused

**How it showed.** It was called damaged.

**Who found it.** An independent test of folders and Word files.

**Cause.** The names of its parts were folded in case, but not in their separators.

**Fix.** Both are folded.

**Cost.** None.

**Test.** `picture-conversion.test.ts`.
