# A paste showed, in silence, words that were clipped or in the colour of their background

**How it showed.** It was left over from [the earlier fix](pasted_styles_hide_or_add_words.md). A white "not" on a white page came in as a live word.

**Cause.** The styles that were reported were a list, and there is no end to the ways of hiding a word.

**Fix.** It is the harmless styles that are listed now (`import/html-legibility.ts`). Words are reported, with their place, if they have any other, or are too like their background in lightness, or tiny, clipped or far off the page. A colour that cannot be read counts as too like. A painted box that is laid over the page is reported too.

**Cost.** More notices, as for text over a picture. Chromium's copies of nine ordinary pages and LibreOffice's HTML gave none. No page is laid out, so words that a neighbour merely overlaps, as by a small negative margin, come in like any others. They are the words that the browser's own copy gives, unchanged.

**Test.** "a pasted style that is not known to leave words legible", in `web/tests/foreign-conversion.test.ts`, which failed before the fix.

**Attack.** Some sixty pastes were made by hand, and eight copied by Chromium. Styles that pass as harmless [changed figures and columns](pasted_layout_changes_figures.md). A comment that was copied from this editor drew a needless notice, as did any colour in `hsl`, and both are mended. So does a whole dark page, whose background the browser does not copy.
