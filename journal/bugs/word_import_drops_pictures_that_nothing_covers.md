# A Word import dropped pictures that nothing covered

**How it showed.** Of five floating photographs, eight paragraphs apart, one came in. So did one of two that were set left and right.

**Who found it.** An independent test of files and folders.

**Cause.** Drawings that hung on different paragraphs, or were aligned to a side, could not be compared, and so counted as overlapping.

**Fix.** The text between two paragraphs gives their least distance, and two drawings at opposite sides are apart if the text is wide enough for both. A drawing in front of the text, such as a logo, spares a picture in line if the margins, the least height of the lines between them or their order show that it cannot reach it.

**Cost.** Nothing lays out pages, so pictures are still left out, with a notice, where floating ones are closer or in columns or tables, and where a drawing in front of the text may reach them.

**Test.** The story `wrong/word_import_drops_pictures_that_nothing_covers`, and `picture-conversion.test.ts` and `word-layout-conversion.test.ts`.
