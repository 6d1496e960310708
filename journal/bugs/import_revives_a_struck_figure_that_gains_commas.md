# An import revives a struck figure that gains commas

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** A line "1000000.00" is struck out. In an exported file, Ann writes it as "1,000,000.00". The import makes it live, and says nothing. So it does for a telephone number that gains spaces.

**Cause.** tideline content/carried_formats/striking.rs `is_fresh` counts each group of digits as a word, and takes four for a new line.

**Fix.** Only words with a letter count towards the four. So a line of figures that replaces a struck one stays struck, as any short line does. No independent test has tried this.

**Test.** The story is `wrong/import_revives_a_struck_figure_that_gains_commas`.
