# Find by word misses a word that ends in a vowel sign

**Found by** an independent test of the fixes.

**How it showed.** With *by word* ticked, an Arabic or Hebrew word that ends in a vowel sign is not found, though typed exactly. It was before Find and Search shared one table.

**Cause.** `plain-query.ts` asks whether a match ends a word before extending it over the sign that was folded away.

**Test.** The story `wrong/find_by_word_misses_a_word_that_ends_in_a_vowel_sign`.

**Fix.** The end of a word is sought after its signs.
