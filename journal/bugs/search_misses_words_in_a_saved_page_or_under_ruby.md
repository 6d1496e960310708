# Search read what a file stores for what it shows

**How it showed.** Words were missed in a saved page, under a guide to pronunciation, and in a form's list.

**Who found it.** An independent test of the editor.

**Cause.** A page had to begin with its tag, guides were read in line, and a list gave its code.

**Fix.** Comments may come first, guides are read apart, and a list gives its choice.

**Test.** The story `wrong/search_misses_words_in_a_saved_page_or_under_ruby`.
