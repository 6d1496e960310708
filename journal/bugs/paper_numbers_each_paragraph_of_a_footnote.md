# Paper gives a footnote's number to each of its paragraphs

**Found by** an independent test of the clients.

**How it showed.** A footnote has two paragraphs. The screen and Word number it once, but paper prints two footnotes that are both numbered 1. It holds with one paragraph.

**Cause.** web/src/export/html.tsx `toElements` gives every paragraph of a note `data-label`, where editor/drawing.ts `labelOf` labels only the first.

**Fix.** A paragraph has no number if the one before it belongs to the same footnote, as on screen.

**Cost.** None.

**Test.** The story `wrong/paper_numbers_each_paragraph_of_a_footnote`, and "paper numbers a footnote" in `web/tests/exports.test.ts`, which failed before.
