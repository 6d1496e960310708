# An import that wrapped paragraphs anew typed their words again

**How it showed.** In an attack on [the fix for one word](rewrapped_import_undoes_a_deletion.md). Words were deleted and typed again, which can undo a colleague's deletion, if the lines began with `>`, if a paragraph was dropped too, or if the text was long: 96,398 words in 3,000 paragraphs.

**Cause.** The comparison held on to whatever agreed first: a sign, a blank line, or a short line that two paragraphs had by chance. It then compared the wrong stretches.

**Fix.** Sentences are matched first, by their letters alone. A line with no word is never matched, and words are matched before signs. None of those texts now has a word typed again.

**Cost.** An import reads the letters of both texts once more. A changed passage of over 256 KB in which no sentence or line agrees is still compared in equal shares.

**Test.** `nor_is_one_that_passes_a_blank_line_or_the_sign_of_a_quotation` and the one after it, in the API's `diff.rs`.

**A tester's attack.** 126 merges of seven kinds of text. Prose, quotations, bullets, tables and transcripts kept the deletion. It broke for renumbered lists; and 106 of 1,500 re-imports saved the wrong text (none at 27b17ac).
