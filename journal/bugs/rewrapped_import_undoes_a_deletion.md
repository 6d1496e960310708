# An import that wrapped the lines anew brought back a deleted word

**How it showed.** Ben deleted "not". Ann imported a file in which that word had only passed from the end of one line to the start of the next. It was back, with no mark.

**Cause.** The comparison weighed a space as much as a word, so it kept the line break, and typed the word again on the other side of it.

**Fix.** Words are matched first, without the spaces. Only what lies between them is then compared with its spaces.

**Cost.** Changed words are compared twice. After an import that joined 21,810 lines, an export took 7 to 10 s where it had taken 5 to 7, in a debug build on a busy machine; which of this day's fixes costs that is not known.
Where two words change places, one must still be typed again, since nothing says which has moved.

**Test.** `a_word_that_a_colleague_deleted_stays_deleted_when_an_import_wraps_the_lines_anew` in `tests/cli/imports.rs`, and `a_word_that_passes_to_another_line_is_not_typed_again`. The same steps failed on the programs of `f388a7ea`.

**Attack.** Random texts were wrapped anew, and the words that were typed again were counted. [Quotations, blank lines and long texts broke it](rewrapped_paragraphs_are_typed_again.md).
