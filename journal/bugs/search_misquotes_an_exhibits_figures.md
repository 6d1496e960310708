# Search misquotes an exhibit's figures

**Found by** an independent test of the clients.

**How it showed.** Search quotes an exhibit's 1½ as eleven halves and 10⁶ as 106. Of a Word file, it joins a raised digit to its figure, and drops a minus sign in the font Symbol. "The words in it" has the last two as well.

**Cause.** web/src/exhibits/search.ts `contentsOf` shows the text in NFKC, and parser.ts `wordsOfElement` heeds neither w:vertAlign nor w:sym.

**Fix.** Fractions and raised or lowered signs are quoted as they are. A Word file is read with the import's own styles, fonts and raised digits (`word-text.ts`).

**Test.** The story `wrong/search_misquotes_an_exhibits_figures`, which failed before.
