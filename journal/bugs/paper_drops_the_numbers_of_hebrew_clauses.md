# Paper dropped the numbers of Hebrew clauses

**How it showed.** Clauses 12 and 47 printed alike.

**Who found it.** An independent test of the editor.

**Cause.** The list made room on the left, and the numbers hung off the right.

**Fix.** Each item makes room on its own side.

**Test.** The story `wrong/paper_drops_the_numbers_of_hebrew_clauses`.
