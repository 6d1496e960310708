# An import revives a struck name that passes a label

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** A struck name ends the line "Coming:". In an exported file, Ann moves it to the start of the next line's list, "Absent:". The import makes it live, and says nothing.

**Cause.** tideline content/diff/anchors.rs prefers a word with a colon to two words, so the name is typed again.

**Fix.** A line that gains most of a struck phrase which has gone is [marked](../import-claims.md), and the import says so.

**Test.** The story is `wrong/import_revives_a_struck_name_that_passes_a_label`.
