# Markdown and pasting changed the numbers of clauses

**How it showed.** The tests "quotation inside", "lettered list", "imported again" and "after some words".

**Cause.** Numbers were left to be counted again wherever the text landed. A list's own numerals were ignored, an export ran two lists together, and the first pasted paragraph lost its style in the middle of a line.

**Fix.** The builder keeps every label, as [for Word](word_import_changes_clause_numbers.md). Numbers written in Markdown are kept, an export begins a new list where the count breaks, and a pasted item or row gets a line of its own. Markdown has no (a) or (i), which an import and an export now say.

**Cost.** A lettered list at the outermost level comes in as text with its letters.

**Test.** Those tests, in `web/tests/faithful-conversion.test.ts` and `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and found that a paste's style sheet and an invisible item [changed numbers](styles_and_layout_change_imported_words.md), which is fixed. 500 random texts full of Markdown's signs came back the same from Markdown and from Word.
