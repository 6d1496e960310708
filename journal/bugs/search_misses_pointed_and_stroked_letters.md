# Search missed pointed and stroked letters

**How it showed.** Words with Arabic or Hebrew points, or with ħ or ð, were not found by their plain spelling.

**Who found it.** An independent test of the editor.

**Cause.** The peer and the editor each had a short list.

**Fix.** Both use Unicode's decompositions, cases and ignorable characters, and one table, `letters.json`, for the rest.

**Test.** The story `wrong/search_misses_pointed_and_stroked_letters`, and `spelling-conversion.test.ts`.
