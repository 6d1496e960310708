# Search missed broken words, and a comparison showed only the start of what was struck

**How it showed.** In an attack on [search](search_misses_words.md) and [What changed](changes_are_never_shown_as_unread.md). A phrase was missed across a footnote's sign, a PDF's hyphen at a line's end, or two pages. A PDF with one typed page counted as searched, and its forms were not read. Of a long stretch that was struck out, only the first 200 characters showed, and of several restyled paragraphs only the first. A new number for an item was not named. Names obeyed marks of direction.

**Cause.** Each was a case that had been left out.

**Fix.** All are covered (`editor/search.rs`, `editor/formats.rs`, `exhibits/search.ts`). Names are dotted as they arrive from the peer.

**Cost.** A PDF with a blank page is said not to be searched whole. Renaming something offers its name with the dots.

**Test.** The last three in `web/tests/shown.test.ts`, which failed before the fix, and `a_search_passes_over_the_sign_of_a_footnote`. None covers a PDF's forms, or the restyled paragraphs.

**Attack.** Another engineer searched for five phrases around a footnote's sign, and only read the changes to PDFs and comparisons. A phrase that is typed with a † is matched sign for sign, and the others were found.
